package dev.tiller.queue.flow;

import dev.tiller.shard.RowStore;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.function.Supplier;

/** The flows of one queue on one shard, and the pressures that limit each. Owned by its loop. */
final class QueueFlows {
  /**
   * Multiplies the mean pressure of a source's destinations. Those of a quarter of its messages can
   * then stop it, but one slow shard among many cannot slow the whole cluster.
   */
  static final int DESTINATION_GAIN = 4;

  /** Write pressure slows ordinary deliveries only once it has nearly stopped the sends. */
  private static final double DELIVERY_PRESSURE_OFFSET = 0.5;

  /** The sends of producers. */
  final TokenBucket sends;

  /** Outputs and forwarded messages. They never wait here: their debt slows their sources. */
  final TokenBucket arrivals;

  /** Grants, and what commits cost beyond their grants. */
  final TokenBucket deliveries;

  /** The debt of this queue's arrivals on other shards. */
  final MeanPressure remotePressure;

  /** The debt of the arrivals that this queue's outputs become. */
  final MeanPressure outputPressure;

  private final RowStore store;

  /** A commit has cost much more than its grant, so deliveries add to the work that waits. */
  boolean amplifying;

  boolean hasOutputs;

  Supplier<BacklogState> backlogState = () -> BacklogState.NOT_WAITING_FOR_BROKER;

  QueueFlows(FlowScheduler scheduler, RowStore store, EventLoop loop) {
    this.store = store;
    remotePressure = new MeanPressure(loop);
    outputPressure = new MeanPressure(loop);
    deliveries = new TokenBucket(scheduler, TokenBucket.Role.FINISHING, this::getDeliveryPressure);
    // Arrivals ignore the output pressure, which would sustain itself in a cycle of queues.
    arrivals =
        new TokenBucket(
            scheduler,
            TokenBucket.Role.FINISHING,
            store::getWritePressure,
            deliveries.createQuotaSource(this::getArrivalQuotaFactor));
    sends =
        new TokenBucket(
            scheduler,
            TokenBucket.Role.ADMITTING,
            this::getSendPressure,
            deliveries.createQuotaSource(() -> backlogState.get().quotaFactor));
  }

  List<TokenBucket> listFlows() {
    return List.of(sends, arrivals, deliveries);
  }

  /** Returns whether a new instance can replace this one. */
  boolean isIdle() {
    return sends.isIdle()
        && arrivals.isIdle()
        && deliveries.isIdle()
        && backlogState.get() == BacklogState.NOT_WAITING_FOR_BROKER
        && remotePressure.getPressure() == 0
        && outputPressure.getPressure() == 0;
  }

  /** In a cycle of queues, deliveries that wait for their outputs' arrivals must not slow those. */
  private double getArrivalQuotaFactor() {
    return DESTINATION_GAIN * outputPressure.getPressure() < TokenBucket.MIN_PRESSURE
        ? backlogState.get().quotaFactor
        : Double.POSITIVE_INFINITY;
  }

  private double getDeliveryPressure() {
    double writePressure = store.getWritePressure() - (amplifying ? 0 : DELIVERY_PRESSURE_OFFSET);
    return Math.max(
        hasOutputs ? writePressure : 0, DESTINATION_GAIN * outputPressure.getPressure());
  }

  private double getSendPressure() {
    double destinationPressure =
        Math.max(outputPressure.getPressure(), remotePressure.getPressure());
    return Math.max(store.getWritePressure(), DESTINATION_GAIN * destinationPressure);
  }
}
