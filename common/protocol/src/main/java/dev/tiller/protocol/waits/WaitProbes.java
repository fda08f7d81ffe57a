package dev.tiller.protocol.waits;

import static dev.tiller.protocol.waits.WaitSampler.NOT_WAITING;

import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The probes of one shard or loop. A {@link WaitSampler} calls each one 50 times a second, between
 * tasks, so it must take constant time. Owned by the sampler's loop.
 */
public final class WaitProbes {
  private final WaitSampler sampler;
  private final int shardId;
  private final List<LongConsumer> probes = new ArrayList<>();

  WaitProbes(WaitSampler sampler, int shardId) {
    this.sampler = sampler;
    this.shardId = shardId;
  }

  /**
   * Adds a stage with a queue.
   *
   * @param startMs returns the monotonic time since which the oldest element has waited, or {@link
   *     WaitSampler#NOT_WAITING}
   */
  public void addProbe(Wait.Stage stage, LongSupplier startMs) {
    addProbe(stage, startMs, () -> 0);
  }

  /** Adds a stage that has a {@code Wait.target_id}, which is requested only during a wait. */
  public void addProbe(Wait.Stage stage, LongSupplier startMs, IntSupplier targetId) {
    probes.add(nowMs -> sampler.recordSample(stage, shardId, targetId, startMs.getAsLong(), nowMs));
  }

  /** Adds a stage that waits for as long as {@code isBlocked} is true in consecutive samples. */
  public void addCondition(Wait.Stage stage, BooleanSupplier isBlocked) {
    addProbe(
        stage,
        new LongSupplier() {
          private long startMs = NOT_WAITING;

          @Override
          public long getAsLong() {
            startMs =
                isBlocked.getAsBoolean() ? Math.min(startMs, sampler.startWait()) : NOT_WAITING;
            return startMs;
          }
        });
  }

  /** Adds a task that runs at each sample with the monotonic time, and records waits itself. */
  public void addTask(LongConsumer task) {
    probes.add(task);
  }

  /** Records a wait from the monotonic time {@code startMs} until now. */
  public void recordWait(Wait.Stage stage, long startMs) {
    sampler.recordWait(stage, shardId, 0, startMs);
  }

  /** See {@link WaitSampler#recordIncident}. */
  public void recordIncident(Incident.Kind kind, String detail) {
    sampler.recordIncident(kind, shardId, detail);
  }

  /** Ends the polling. */
  public void close() {
    sampler.removeProbes(this);
  }

  void pollProbes(long nowMs) {
    probes.forEach(probe -> probe.accept(nowMs));
  }
}
