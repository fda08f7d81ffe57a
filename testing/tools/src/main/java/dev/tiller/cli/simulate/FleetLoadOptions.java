package dev.tiller.cli.simulate;

import dev.tiller.cli.common.ByteCount;
import dev.tiller.cli.common.Seconds;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for the main job and the flood on a simulated fleet. */
final class FleetLoadOptions {
  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "SENDS_PER_S",
      description = "The rate of each step. Default: 800.")
  private List<Double> rates = List.of(800.0);

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "The length of each step. Default: 30.")
  private double durationSeconds = 30;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "The length of the warm-up. Default: 30.")
  private double warmupSeconds = 30;

  @Option(names = "--ramp", description = "Raise the warm-up to the first rate in ten increments.")
  private boolean ramp;

  @Option(
      names = "--queues",
      paramLabel = "N",
      description = "The queues of each stage. Default: 500.")
  private int queueCount = 500;

  @Option(
      names = "--queue-zipf",
      paramLabel = "EXPONENT",
      description = "The skew of the queues. Default: 1.")
  private double queueZipf = 1;

  @Option(
      names = "--key-zipf",
      paramLabel = "EXPONENT",
      description = "The skew of the keys of a queue. Default: 0.4.")
  private double keyZipf = 0.4;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "The workers of each stage. Default: 48.")
  private int workerCount = 48;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "The concurrency of each worker. Default: 16.")
  private int concurrency = 16;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "The number of producers. Default: 24.")
  private int producerCount = 24;

  @Option(
      names = "--lag-ms",
      paramLabel = "MS",
      description = "Keep the last stage this far behind its input. Default: 0.")
  private int lagMs;

  @Option(names = "--no-presplit", description = "Create the queues without their expected rates.")
  private boolean noPresplit;

  @Option(
      names = "--flood-rate",
      split = ",",
      paramLabel = "SENDS_PER_S",
      description = "Also send to one undeclared queue, at one rate for each step.")
  private List<Double> floodRates = List.of();

  @Option(
      names = "--flood-outputs",
      paramLabel = "N",
      description = "The outputs of each of the flooded queue's commits. Default: 1.")
  private int floodOutputCount = 1;

  @Option(
      names = "--flood-payload-bytes",
      paramLabel = "SIZE",
      converter = ByteCount.class,
      description = "The size of the flood's messages. Default: 1 to 4 KB.")
  private @Nullable Integer floodPayloadBytes;

  /** Returns the plan of the main job, followed by that of the flood if there is one. */
  List<LoadPlan> createPlans(long seed) {
    WorkloadBuilder mainJob =
        createWorkload("main", seed)
            .setField("queues.count", queueCount)
            .setField("queues.zipf", queueZipf)
            .setLastStageLag(lagMs);
    LoadPlan mainPlan = createPlan(mainJob.build(), rates, !noPresplit);
    if (floodRates.isEmpty()) {
      return List.of(mainPlan);
    }
    if (floodRates.size() != rates.size()) {
      throw new IllegalArgumentException(
          "--flood-rate has %d values, but --rate has %d"
              .formatted(floodRates.size(), rates.size()));
    }
    WorkloadBuilder flood =
        createWorkload("flood", seed).setField("queues.count", 1).setOutputCount(floodOutputCount);
    if (floodOutputCount == 0) {
      flood.removeFirstStage();
    }
    if (floodPayloadBytes != null) {
      flood.setPayloadBytes(floodPayloadBytes);
    }
    return List.of(mainPlan, createPlan(flood.build(), floodRates, false));
  }

  /** The workers are those of tidemark.json. */
  private WorkloadBuilder createWorkload(String name, long seed) {
    return new WorkloadBuilder(name)
        .setField("seed", seed)
        .setField("keys.zipf", keyZipf)
        .setField("producers.count", producerCount)
        .setStageField("workers", workerCount)
        .setStageField("concurrency", concurrency)
        .setStageField("lease_ms", 10_000)
        .setHandlerTime(3, 20);
  }

  private LoadPlan createPlan(Workload workload, List<Double> stepRates, boolean declareRates) {
    Schedule schedule = Schedule.create(warmupSeconds, durationSeconds, stepRates, List.of());
    return new LoadPlan(
        workload.name(), workload, ramp ? schedule.withWarmupRamp() : schedule, declareRates);
  }
}
