package dev.tiller.verifier.attribution;

import static dev.tiller.protocol.waits.WaitSampler.NO_SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.localcluster.Json;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.protocol.wire.Wait.Stage;
import dev.tiller.protocol.wire.WaitReport;
import dev.tiller.verifier.attribution.Samples.Leadership;
import dev.tiller.verifier.attribution.Samples.WaitInterval;
import dev.tiller.verifier.time.RunClock;
import dev.tiller.verifier.workload.Schedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttributorTest {
  private static final int FLEET_PART_COUNT = 112;
  private static final SampleLimits FLEET_LIMITS = SampleLimits.forPart(0, FLEET_PART_COUNT);
  private static final Segment SEND = new Segment(Segment.Kind.SEND, 5, NO_SHARD, 0, 1000, 2000);

  private final Schedule schedule = Schedule.create(0, 60, List.of(1.0, 2.0, 3.0), List.of());
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMs;

  @Test
  void blamesFlowControlIfBatchesAreFast() {
    Cause cause =
        findCause(
            SEND,
            createWait(Stage.SEND_REQUEST, 5, 0, 1, 1990),
            createWait(Stage.ADMISSION, 5, 1, 0, 1900),
            createWait(Stage.REPLICATION, 5, 1, 2, 40));

    assertThat(cause.formatLocation()).isEqualTo("admission, shard 5, broker 1");
    assertThat(cause.path()).endsWith("> admission 1900 (> replication 40 to broker 2)");
  }

  @Test
  void followsATransferToTheDiskOfTheDestinationsFollower() {
    Cause cause =
        findCause(
            SEND,
            createWait(Stage.TRANSFER, 5, 1, 6, 1900),
            createWait(Stage.REPLICATION, 6, 2, 3, 900),
            createWait(Stage.FLUSH, NO_SHARD, 3, 0, 450));

    assertThat(cause.formatLocation()).isEqualTo("flush, broker 3");
  }

  @Test
  void followsAnOutputToItsDestinationIfTheSampledTransferHasAnother() {
    Segment output = new Segment(Segment.Kind.OUTPUT, 6, 5, 0, SEND.startMs(), 600);

    Cause cause =
        findCause(
            output,
            createWait(Stage.COMMIT_REQUEST, 5, 0, 1, 650),
            createWait(Stage.TRANSFER, 5, 1, 7, 640),
            createWait(Stage.LOOP, NO_SHARD, 2, 0, 600));

    assertThat(cause.formatLocation()).isEqualTo("loop, broker 2");
  }

  @Test
  void ignoresWaitsOfOtherShardsBrokersPartsAndTimes() {
    Cause cause =
        findCause(
            SEND,
            createWait(Stage.ADMISSION, 6, 2, 0, 1900),
            createWait(Stage.LOOP, NO_SHARD, 2, 0, 1900),
            createWait(Stage.CLIENT_LOOP, NO_SHARD, 1, 0, 1900),
            createWait(Stage.SEND_WINDOW, 6, 0, 0, 1900),
            new WaitInterval(Stage.ADMISSION, 5, 1, 0, 4000, 2000, 1900));

    assertThat(cause.formatLocation()).isEqualTo("send, shard 5, broker 1, part 0");
  }

  /** The slow part has 0.6% of all messages, so every one of them is among the slowest 1%. */
  @Test
  void weighsTheSamplesOfUnequalParts() {
    Samples samples =
        Samples.concatenate(
            List.of(sampleMessages(994_000, 10, false), sampleMessages(6000, 1000, true)));

    Map<String, Double> shares =
        new Attributor(schedule, samples).attributeStep(0).slowestByStage();

    assertThat(shares).containsExactly(Map.entry("redelivery", 60.0), Map.entry("grant", 40.0));
  }

  @Test
  void keepsOneIntervalForAWaitThatGrowsOverManyWindows() {
    WaitTimeline timeline = new WaitTimeline(schedule);
    for (int timeMs = 500; timeMs <= 9000; timeMs += 500) {
      timeline.addWait(
          1, Wait.newBuilder().setStage(Stage.ADMISSION).setDurationMs(timeMs).build(), timeMs);
    }

    assertThat(timeline.listIntervals(10))
        .extracting(WaitInterval::maxWaitMs)
        .containsExactly(9000);
  }

  /** With its table of 62 KB and a timeline of five minutes, the file stays under 150 KB. */
  @Test
  void boundsTheSamplesOfThePartThatQueries200Brokers() {
    RunClock clock = new RunClock(() -> nowMs * 1_000_000);
    clock.setStartAfter(Duration.ZERO);
    WaitCollector collector = new WaitCollector(schedule, clock, 0);
    Map<Integer, WaitReport> reports = new HashMap<>();
    for (; nowMs < 180_000; nowMs += 10_000) {
      for (int brokerId = 1; brokerId <= 200; brokerId++) {
        WaitReport report = createReport(brokerId, Stage.LOOP_VALUE, Stage.DISPATCH_VALUE);
        collector.addBrokerReport(
            brokerId, reports.getOrDefault(brokerId, WaitReport.getDefaultInstance()), report);
        reports.put(brokerId, report);
        collector.addClientReport(
            0, report, createReport(brokerId, Stage.CLIENT_LOOP_VALUE, Stage.COMMIT_REQUEST_VALUE));
      }
    }

    Samples samples =
        Samples.concatenate(
            List.of(collector.createSamples(FLEET_LIMITS), sampleMessages(100_000, 1000, false)));

    assertThat(samples.waits())
        .hasSize(FLEET_LIMITS.brokerWaitCount() + FLEET_LIMITS.clientWaitCount());
    assertThat(Json.formatLine(samples.encodeCompressed()).length()).isLessThan(62_000);
  }

  private WaitReport createReport(int brokerId, int firstStage, int lastStage) {
    WaitReport.Builder report = WaitReport.newBuilder();
    IntStream.range(4 * brokerId, 4 * brokerId + 4).forEach(report::addLedShardIds);
    for (int stage = firstStage; stage <= lastStage; stage++) {
      report.addWaits(
          Wait.newBuilder()
              .setStageValue(stage)
              .setShardId(4 * brokerId + random.nextInt(4))
              .setTargetId(
                  stage == Stage.TRANSFER_VALUE || stage == Stage.REPLICATION_VALUE
                      ? random.nextInt(800)
                      : 0)
              .setDurationMs(random.nextInt(5, 5000))
              .setTimeMs(nowMs + random.nextInt(10_000)));
    }
    return report.build();
  }

  private Samples sampleMessages(int count, int minLatencyMs, boolean redelivered) {
    TraceSampler sampler = new TraceSampler(schedule);
    MessageTrace origin = MessageTrace.ofSend(0, 0, 0, false);
    for (int index = 0; index < count; index++) {
      int latencyMs = random.nextInt(minLatencyMs, 20 * minLatencyMs);
      sampler.recordLatency(
          new DeliveryTrace(
              origin, random.nextInt(800), 0, redelivered, 0, 0, latencyMs, latencyMs),
          0,
          1000L * latencyMs);
    }
    return TraceSampler.mergeSamplers(List.of(sampler), FLEET_LIMITS);
  }

  private static WaitInterval createWait(
      Stage stage, int shardId, int sourceId, int targetId, int waitMs) {
    return new WaitInterval(stage, shardId, sourceId, targetId, SEND.startMs(), waitMs, waitMs);
  }

  /** Broker 1 leads shard 5, and broker 2 leads shard 6. */
  private static Cause findCause(Segment segment, WaitInterval... waits) {
    List<Leadership> leaderships = List.of(new Leadership(5, 1, 0), new Leadership(6, 2, 0));
    return new CauseFinder(
            new Samples(List.of(), List.of(), List.of(waits), leaderships, List.of(), List.of()))
        .findCause(segment);
  }
}
