package dev.tiller.queue.flow;

import dev.tiller.shard.RowStore;
import dev.tiller.transport.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The flows of one queue on one shard, and the pressures that limit each. Owned by its loop. */
final class QueueFlows {
  /** The sends of producers. */
  final Flow sends;

  /** Outputs and forwarded messages. They never wait here: their debt slows their sources. */
  final Flow arrivals;

  /** Grants, and what commits cost beyond their grants. */
  final Flow deliveries;

  /** The debt of this queue's arrivals on other shards. */
  final ReportedPressure remotePressure;

  /** Of the queues that get this queue's outputs, the one with the highest recent pressure. */
  private @Nullable QueueFlows slowestDestination;

  QueueFlows(FlowScheduler scheduler, RowStore store, EventLoop loop) {
    remotePressure = new ReportedPressure(loop);
    // Arrivals ignore the destination, whose pressure would sustain itself in a cycle of queues.
    arrivals = new Flow(scheduler, Flow.RateLimit.SEPARATE, store::getWritePressure);
    deliveries =
        new Flow(
            scheduler,
            Flow.RateLimit.SEPARATE,
            () -> slowestDestination == null ? 0 : getDownstreamPressure(store));
    sends =
        new Flow(
            scheduler,
            Flow.RateLimit.SHARED,
            () -> Math.max(getDownstreamPressure(store), remotePressure.getPressure()));
  }

  void recordDestination(QueueFlows destination) {
    if (destination.getInputPressure() >= getOutputPressure()) {
      slowestDestination = destination;
    }
  }

  List<Flow> listFlows() {
    return List.of(sends, arrivals, deliveries);
  }

  /** Returns whether a new instance would behave the same. */
  boolean isIdle() {
    return sends.isIdle()
        && arrivals.isIdle()
        && deliveries.isIdle()
        && remotePressure.getPressure() == 0
        && getOutputPressure() == 0;
  }

  private double getInputPressure() {
    return Math.max(arrivals.getDebtPressure(), remotePressure.getPressure());
  }

  private double getOutputPressure() {
    return slowestDestination == null ? 0 : slowestDestination.getInputPressure();
  }

  private double getDownstreamPressure(RowStore store) {
    return Math.max(store.getWritePressure(), getOutputPressure());
  }
}
