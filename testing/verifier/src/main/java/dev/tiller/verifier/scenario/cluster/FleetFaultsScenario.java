package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.fault.FaultInjector;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleToIntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The fault run of benchmarks/fleet, with all brokers and load processes on this machine. */
public final class FleetFaultsScenario implements Scenario {
  private static final Logger LOGGER = LoggerFactory.getLogger(FleetFaultsScenario.class);
  private static final int BROKER_COUNT = 50;
  private static final int LEASE_COUNT = 500_000;

  /** The fraction of the rates and counts in sessions.json and ordered.json. */
  private static final double TRAFFIC_FRACTION = 0.02;

  private static final int WARMUP_SECONDS = 30;
  private static final int MEASURED_SECONDS = 300;
  private static final Duration PREPARATION_DURATION = Duration.ofSeconds(30);
  private static final Duration LEASE_WAIT_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration BROKER_PAUSE = Duration.ofSeconds(9);
  private static final Duration LOAD_PAUSE = Duration.ofSeconds(15);
  private static final Duration PARTITION_DURATION = Duration.ofSeconds(36);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(10);

  /** Shorter than every fault, so a queue that waits for the failed broker exceeds it. */
  private static final Duration MAX_FAILOVER_STALL = Duration.ofSeconds(8);

  /** How long a stall may outlast a fault that leaves a queue without a quorum or a worker. */
  private static final Duration MAX_RECOVERY_STALL = Duration.ofSeconds(10);

  /** Two CPUs as in the fleet. The other flags reduce the memory and CPU time of 50 JVMs. */
  private static final List<String> JVM_FLAGS =
      List.of(
          "-XX:ActiveProcessorCount=2",
          "-Xms128m",
          "-XX:-AlwaysPreTouch",
          "-XX:-UseTransparentHugePages",
          "-XX:TieredStopAtLevel=1");

  /** A fault, the seconds of the load during which it and its recovery ran, and its criterion. */
  private record FaultPeriod(String name, long startSecond, long endSecond, Duration maxStall) {}

  @Override
  public String getName() {
    return "fleet-faults";
  }

  @Override
  public String getDescription() {
    return "50 brokers run three workloads through power losses, a kill, pauses and a partition.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    List<FaultInjector> injectors = new ArrayList<>();
    try (LocalCluster cluster =
            context.startCluster(BROKER_COUNT, broker -> injectors.add(configureBroker(broker)));
        ClusterOperator operator = new ClusterOperator(cluster)) {
      // Balancing would split the shard with the leases.
      operator.getAdmin().setBalancingEnabled(false).join();
      Instant startTime = Instant.now().plus(PREPARATION_DURATION).truncatedTo(ChronoUnit.SECONDS);
      try (LoadProcesses sessions =
              new LoadProcesses(cluster, createTraffic(context, "sessions"), 2, startTime);
          LoadProcesses ordered =
              new LoadProcesses(cluster, createTraffic(context, "ordered"), 2, startTime);
          LoadProcesses leases = new LoadProcesses(cluster, createLeases(context), 1, startTime)) {
        FaultSchedule schedule =
            new FaultSchedule(new FleetFaults(cluster, operator, injectors), report, startTime);
        List<FaultPeriod> periods = schedule.injectFaults(context.applyScale(LEASE_COUNT), ordered);
        report.expectAtMost(
            "faults.end_s",
            (double) schedule.getElapsedSeconds(),
            WARMUP_SECONDS + MEASURED_SECONDS);

        checkResult(report, sessions.finishAndVerify(), periods);
        checkResult(report, ordered.finishAndVerify(), periods);
        LoadResult leaseResult = leases.finishAndVerify();
        checkResult(report, leaseResult, periods.subList(0, 1));
        report.expectAtMost("leases.redeliveries", (double) leaseResult.redeliveries(), 0);
      }
    }
  }

  private static FaultInjector configureBroker(LocalBroker broker) {
    ClusterOperator.assignZone(broker.addJvmFlags(JVM_FLAGS));
    // The default of four event loops is for four cores, and these brokers have under one each.
    broker.putSetting("loop-count", "1");
    FaultInjector injector = FaultInjector.attach(broker);
    injector.recordUnsyncedWrites();
    return injector;
  }

  private static WorkloadBuilder loadWorkload(String name) {
    return new WorkloadBuilder(name, "/fleet/" + name + ".json");
  }

  private static WorkloadBuilder createTraffic(ScenarioContext context, String name) {
    WorkloadBuilder builder = loadWorkload(name);
    Workload original = builder.build();
    DoubleToIntFunction scaler = value -> context.applyScale(Math.round(value * TRAFFIC_FRACTION));
    return builder
        .setLoad(scaler.applyAsInt(original.sendsPerSecond()), WARMUP_SECONDS, MEASURED_SECONDS)
        .setField("queues.count", scaler.applyAsInt(original.queues().count()))
        .setField("keys.count", scaler.applyAsInt(original.keys().count()))
        .setField("producers.count", scaler.applyAsInt(original.producers().count()))
        .setStageField("workers", scaler.applyAsInt(original.stages().get(0).workers()));
  }

  private static WorkloadBuilder createLeases(ScenarioContext context) {
    WorkloadBuilder builder = loadWorkload("leases");
    int concurrency = builder.build().stages().get(0).concurrency();
    return builder
        .setField("backlog_messages", context.applyScale(LEASE_COUNT))
        .setStageField("concurrency", context.applyScale(concurrency));
  }

  private static void checkResult(
      ScenarioReport report, LoadResult result, List<FaultPeriod> periods) {
    report.expectVerified(result);
    // The pause of a load process and the partition outlast the leases of 10 s.
    long errorCount =
        result.errors().entrySet().stream()
            .filter(entry -> !entry.getKey().endsWith(" LEASE_EXPIRED"))
            .mapToLong(Map.Entry::getValue)
            .sum();
    report.expectAtMost(result.workload() + ".unexpected_errors", (double) errorCount, 0);
    report.addFigure(result.workload() + ".rejected_commits", (double) result.rejectedCommits());
    report.addFigure(
        result.workload() + ".no_fault.max_stall_ms",
        computeMaxStallMs(result, WARMUP_SECONDS, periods.get(0).startSecond()));
    report.expectAtMost(result.workload() + ".skipped_sends", (double) result.skippedSends(), 0);
    for (FaultPeriod period : periods) {
      report.expectAtMost(
          result.workload() + "." + period.name() + ".max_stall_ms",
          computeMaxStallMs(result, period.startSecond(), period.endSecond()),
          (double) period.maxStall().toMillis());
    }
  }

  /**
   * Returns the longest stall that began from {@code startSecond} until before {@code endSecond}.
   */
  private static double computeMaxStallMs(LoadResult result, long startSecond, long endSecond) {
    return result.timeline().stream()
        .limit(endSecond)
        .skip(startSecond)
        .mapToDouble(Measurements.Second::stallMs)
        .max()
        .orElse(0);
  }

  /** The sequence of faults during a load that begins at {@code startTime}. */
  private record FaultSchedule(FleetFaults faults, ScenarioReport report, Instant startTime) {
    List<FaultPeriod> injectFaults(int leaseCount, LoadProcesses ordered) {
      Waiting.sleep(Duration.between(Instant.now(), startTime.plusSeconds(WARMUP_SECONDS)));
      LocalBroker leaseBroker = faults.findBrokerWithMostLeases();
      LocalBroker independentBroker = faults.findIndependentBroker(leaseBroker);
      Waiting.requireWithin(
          leaseCount + " leases on " + leaseBroker,
          LEASE_WAIT_TIMEOUT,
          () -> faults.countLeases(leaseBroker) >= leaseCount);
      Waiting.requireWithin(
          "the commits of half of the leases on " + leaseBroker,
          LEASE_WAIT_TIMEOUT,
          () -> faults.countLeases(leaseBroker) <= leaseCount / 2.0);
      report.expectAtLeast(
          "failed_broker.leases", faults.countLeases(leaseBroker), leaseCount / 4.0);
      return List.of(
          runFault("power_loss_and_kill", () -> failBrokers(leaseBroker, independentBroker)),
          runFault("broker_pause", () -> pauseBroker(faults.findIndependentBroker(leaseBroker))),
          runFault("load_pause", () -> pauseLoad(ordered)),
          runFault("joint_power_loss", this::cutPowerOfShard),
          runFault("partition", this::isolateBrokers));
    }

    long getElapsedSeconds() {
      return Duration.between(startTime, Instant.now()).toSeconds();
    }

    /** Runs {@code fault}, which returns its stall limit, and waits until the cluster recovers. */
    private FaultPeriod runFault(String name, Supplier<Duration> fault) {
      // A stall begins at the last commit before the fault, which can be in the previous second.
      long startSecond = getElapsedSeconds() - 1;
      LOGGER.info("Injecting {} at {} s", name, getElapsedSeconds());
      Duration maxStall = fault.get();
      faults.cluster().awaitReady();
      faults.operator().awaitHealthy();
      Waiting.sleep(FAULT_INTERVAL);
      return new FaultPeriod(name, startSecond, getElapsedSeconds() - 1, maxStall);
    }

    private Duration failBrokers(LocalBroker leaseBroker, LocalBroker killedBroker) {
      faults.cutPower(List.of(leaseBroker));
      Waiting.sleep(FAULT_INTERVAL);
      faults.killBroker(killedBroker);
      Waiting.sleep(RESTART_DELAY);
      leaseBroker.start();
      killedBroker.start();
      return MAX_FAILOVER_STALL;
    }

    private static Duration pauseBroker(LocalBroker broker) {
      LOGGER.info("Pausing {}", broker);
      FleetFaults.pauseProcess(broker.getProcess(), BROKER_PAUSE);
      return MAX_FAILOVER_STALL;
    }

    private static Duration pauseLoad(LoadProcesses load) {
      FleetFaults.pauseProcess(load.getProcess(1), LOAD_PAUSE);
      return LOAD_PAUSE.plus(MAX_RECOVERY_STALL);
    }

    private Duration cutPowerOfShard() {
      List<LocalBroker> replicas = faults.listReplicasOfBusiestShard();
      Instant faultTime = Instant.now();
      faults.cutPower(replicas);
      replicas.forEach(LocalBroker::start);
      replicas.forEach(faults::awaitListener);
      return Duration.between(faultTime, Instant.now()).plus(MAX_RECOVERY_STALL);
    }

    private Duration isolateBrokers() {
      faults.partitionNetwork(
          faults.cluster().getBrokers().subList(0, BROKER_COUNT / 10), PARTITION_DURATION);
      return PARTITION_DURATION.plus(MAX_RECOVERY_STALL);
    }
  }
}
