package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.waits.WaitProbes;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.protocol.wire.WaitReport;
import dev.tiller.testsupport.ManualEventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WaitSamplingTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final WaitLog log =
      new WaitLog(loop.getWallClockMs(), new WaitMetrics(registry, loop::getWallClockMs));
  private final WaitSampler sampler = new WaitSampler(loop, log);

  @BeforeEach
  void startSampling() {
    sampler.startSampling(Wait.Stage.LOOP);
  }

  @Test
  void reportsAnUnfinishedWaitOncePerWindow() {
    sampler.openProbes(7).addProbe(Wait.Stage.ADMISSION, () -> 0);

    loop.advanceMs(1000);
    WaitReport first = log.createReport(0).build();
    loop.advanceMs(500);

    assertThat(first.getWaitsList()).extracting(Wait::getDurationMs).containsExactly(500L, 1000L);
    assertThat(log.createReport(first.getLastSequence()).getWaitsList())
        .extracting(Wait::getDurationMs)
        .containsExactly(1500L);
  }

  @Test
  void gaugesNameTheShardOfTheLongestWaitForAMinute() {
    sampler.openProbes(7).addCondition(Wait.Stage.SPLIT, () -> loop.getMonotonicMs() <= 320);
    sampler.openProbes(8).addCondition(Wait.Stage.SPLIT, () -> loop.getMonotonicMs() <= 100);

    loop.advanceMs(59_000);
    assertThat(getSplitGauge("seconds")).isEqualTo(0.3);
    assertThat(getSplitGauge("shard")).isEqualTo(7);

    loop.advanceMs(2000);
    assertThat(getSplitGauge("seconds")).isZero();
    assertThat(getSplitGauge("shard")).isEqualTo(WaitSampler.NO_SHARD);
  }

  @Test
  void seriesAndReportsAreBoundedForAnyNumberOfShards() {
    int meterCount = registry.getMeters().size();
    IntStream.range(0, 10_000)
        .forEach(shardId -> sampler.recordWait(Wait.Stage.TRANSFER, shardId, shardId, -3_600_000));
    IntStream.range(0, 10_000)
        .forEach(
            shardId ->
                sampler.recordIncident(Incident.Kind.REFUSED_SPLIT, shardId, "x".repeat(100)));

    loop.advanceMs(WaitSampler.WINDOW_MS);

    assertThat(registry.getMeters()).hasSize(meterCount);
    assertThat(registry.get("tiller.splits.refused").counter().count()).isEqualTo(10_000);
    assertThat(log.createReport(0).build().getSerializedSize()).isBetween(64 << 10, 256 << 10);
  }

  @Test
  void closedProbesAreNotPolled() {
    WaitProbes probes = sampler.openProbes(7);
    probes.addProbe(Wait.Stage.ADMISSION, () -> 0);

    probes.close();
    loop.advanceMs(1000);

    assertThat(log.createReport(0).getWaitsList()).isEmpty();
  }

  private double getSplitGauge(String name) {
    return registry.get("tiller.wait.longest." + name).tag("stage", "split").gauge().value();
  }
}
