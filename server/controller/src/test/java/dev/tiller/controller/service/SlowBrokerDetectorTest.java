package dev.tiller.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.Heartbeat.ReadSpeed;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowBrokerDetectorTest {
  private static final int BROKER_COUNT = 10;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final SlowBrokerDetector detector = new SlowBrokerDetector(loop, ControlSettings.DEFAULT);
  private boolean overloaded;

  @Test
  void reportsASustainedDelayUntilLongAfterItEnds() {
    runSeconds(7, brokerId -> brokerId == 3 ? 600 : 5);
    assertThat(listSlowBrokers()).containsExactly(3);
    assertThat(detector.isPersistentlySlow(3)).isFalse();

    runSeconds(25, brokerId -> 5);
    assertThat(listSlowBrokers()).containsExactly(3);

    runSeconds(7, brokerId -> 5);
    assertThat(listSlowBrokers()).isEmpty();
  }

  @Test
  void reportsADelayThatOutlastsTwoRepairDelaysAsPersistent() {
    runSeconds(62, brokerId -> brokerId == 3 ? 600 : 5);

    assertThat(detector.isPersistentlySlow(3)).isTrue();
  }

  @Test
  void ignoresADelayWhileOverloadExplainsIt() {
    overloaded = true;
    runSeconds(10, brokerId -> brokerId == 3 ? 600 : 5);
    assertThat(listSlowBrokers()).isEmpty();

    overloaded = false;
    runSeconds(1, brokerId -> brokerId == 3 ? 600 : 5);
    assertThat(listSlowBrokers()).containsExactly(3);
  }

  @Test
  void ignoresOneLongOutage() {
    detector.recordReply(3);
    loop.advanceMs(600_000);
    detector.recordHeartbeat(3, 0, false);
    runSeconds(10, brokerId -> 5);

    assertThat(listSlowBrokers()).isEmpty();
  }

  @Test
  void suspectsOnlyTheControllerWhenEveryDelayIsHigh() {
    runSeconds(20, brokerId -> 400 + 100 * brokerId);
    assertThat(detector.isControllerSuspect()).isFalse();

    runSeconds(12, brokerId -> 400 + 100 * brokerId);
    assertThat(detector.isControllerSuspect()).isTrue();
    assertThat(listSlowBrokers()).isEmpty();
  }

  @Test
  void reportsAtMostOneBrokerInFive() {
    runSeconds(10, brokerId -> brokerId <= 4 ? 600 : 5);

    assertThat(listSlowBrokers()).hasSize(2);
  }

  @Test
  void slowReadsCountOnlyIfAllOtherBrokersReportNormalOnes() {
    runSeconds(1, brokerId -> 5);
    IntStream.rangeClosed(1, BROKER_COUNT)
        .forEach(id -> reportReads(id, ReadSpeed.READ_SPEED_NORMAL, "b"));
    reportReads(3, ReadSpeed.READ_SPEED_SLOW, "b");
    loop.advanceMs(4000);
    reportReads(3, ReadSpeed.READ_SPEED_SLOW, "b");
    assertThat(listSlowBrokers()).isEmpty();
    loop.advanceMs(600_000);

    reportReads(4, ReadSpeed.READ_SPEED_RECENTLY_SLOW, "b");
    reportReads(3, ReadSpeed.READ_SPEED_SLOW, "b");
    reportReads(4, ReadSpeed.READ_SPEED_NORMAL, "a");
    reportReads(3, ReadSpeed.READ_SPEED_SLOW, "b");
    assertThat(listSlowBrokers()).isEmpty();

    reportReads(4, ReadSpeed.READ_SPEED_NORMAL, "b");
    reportReads(3, ReadSpeed.READ_SPEED_SLOW, "b");
    assertThat(listSlowBrokers()).containsExactly(3);
    assertThat(detector.isPersistentlySlow(3)).isFalse();
  }

  private void reportReads(int brokerId, ReadSpeed speed, String release) {
    detector.recordReadSpeed(
        Heartbeat.newBuilder()
            .setBrokerId(brokerId)
            .setReadSpeed(speed)
            .setRelease(release)
            .build(),
        false);
  }

  private void runSeconds(int seconds, IntUnaryOperator flushDelaysMs) {
    int intervalMs = ControlSettings.DEFAULT.heartbeatIntervalMs();
    for (int elapsedMs = 0; elapsedMs < seconds * 1000; elapsedMs += intervalMs) {
      for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
        detector.recordReply(brokerId);
        detector.recordHeartbeat(brokerId, flushDelaysMs.applyAsInt(brokerId), overloaded);
      }
      detector.updateMedian();
      loop.advanceMs(intervalMs);
    }
  }

  private List<Integer> listSlowBrokers() {
    return IntStream.rangeClosed(1, BROKER_COUNT).filter(detector::isSlow).boxed().toList();
  }
}
