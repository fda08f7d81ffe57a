package dev.tiller.replication;

import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.Wait;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/** Publishes a broker's {@link WaitLog} as a constant number of series. Thread-safe. */
final class WaitMetrics implements WaitLog.Listener {
  /** Longer than a usual scrape interval. */
  private static final long LONGEST_WAIT_RETENTION_MS = 60_000;

  private static final Wait NO_WAIT = Wait.newBuilder().setShardId(WaitSampler.NO_SHARD).build();

  private final LongSupplier wallClockMs;
  private final Map<Wait.Stage, StageMeters> metersByStage = new EnumMap<>(Wait.Stage.class);
  private final Map<Incident.Kind, Counter> countersByKind;

  WaitMetrics(MeterRegistry registry, LongSupplier wallClockMs) {
    this.wallClockMs = wallClockMs;
    for (Wait.Stage stage : EnumSet.range(Wait.Stage.LOOP, Wait.Stage.CLIENT_LOOP)) {
      if (stage != Wait.Stage.CLIENT_LOOP) {
        metersByStage.put(stage, new StageMeters(registry, stage));
      }
    }
    countersByKind =
        Map.of(
            Incident.Kind.ELECTION,
            Counter.builder("tiller.elections")
                .description("Terms in which this broker began to lead a shard")
                .register(registry),
            Incident.Kind.REFUSED_SPLIT,
            Counter.builder("tiller.splits.refused")
                .description("Attempts to split a shard that its leader refused or abandoned")
                .register(registry));
  }

  @Override
  public void onWait(Wait wait) {
    StageMeters meters = metersByStage.get(wait.getStage());
    if (meters != null) {
      meters.recordWait(wait);
    }
  }

  @Override
  public void onIncident(Incident incident) {
    Objects.requireNonNull(countersByKind.get(incident.getKind())).increment();
  }

  private final class StageMeters {
    private final Timer durations;
    private volatile Wait longestWait = NO_WAIT;

    StageMeters(MeterRegistry registry, Wait.Stage stage) {
      Tags tags = Tags.of("stage", stage.name().toLowerCase(Locale.ROOT));
      durations =
          Timer.builder("tiller.wait")
              .description(
                  "The longest wait, finished or not, of each shard or loop in each half second")
              .tags(tags)
              .serviceLevelObjectives(
                  Duration.ofMillis(25), Duration.ofMillis(100), Duration.ofSeconds(1))
              .register(registry);
      Gauge.builder("tiller.wait.longest.seconds", () -> getLongestWait().getDurationMs() / 1e3)
          .description("The longest recent wait; a value is held for a minute unless exceeded")
          .tags(tags)
          .register(registry);
      Gauge.builder("tiller.wait.longest.shard", () -> getLongestWait().getShardId())
          .description("The ID of the shard of tiller_wait_longest_seconds, or -1")
          .tags(tags)
          .register(registry);
    }

    void recordWait(Wait wait) {
      durations.record(Duration.ofMillis(wait.getDurationMs()));
      if (wait.getDurationMs() >= getLongestWait().getDurationMs()) {
        longestWait = wait;
      }
    }

    private Wait getLongestWait() {
      Wait wait = longestWait;
      return wallClockMs.getAsLong() - wait.getTimeMs() < LONGEST_WAIT_RETENTION_MS
          ? wait
          : NO_WAIT;
    }
  }
}
