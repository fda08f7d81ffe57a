package dev.tiller.queue.flow;

import dev.tiller.shard.RowStore;
import dev.tiller.transport.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The flows of one queue on one shard, and the pressures that limit each. Owned by its loop. */
final class QueueFlows {
  /**
   * Multiplies the mean pressure of a source's destinations. Those of a quarter of its messages can
   * then stop it, but one slow shard among many cannot slow the whole cluster.
   */
  static final int DESTINATION_GAIN = 4;

  /** Write pressure slows ordinary deliveries only once it has nearly stopped the sends. */
  private static final double DELIVERY_PRESSURE_OFFSET = 0.5;

  /**
   * The most that the outputs' pressure slows amplifying commits: to about 1,300 small outputs per
   * second. At a pressure of 1, a commit of 200 outputs would stop its queue for 0.8 s.
   */
  private static final double MAX_AMPLIFYING_OUTPUT_PRESSURE = 0.8;

  /** Lets producers behind a standing backlog store one message for each that is delivered. */
  private static final double STANDING_SEND_QUOTA_FACTOR = 1.5;

  /** Arrivals have been admitted elsewhere, so a standing backlog takes two for each delivery. */
  private static final double STANDING_ARRIVAL_QUOTA_FACTOR = 3;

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

  final Prepayments prepayments = new Prepayments();

  private final RowStore store;

  /** A commit has cost much more than its grant, so deliveries add to the work that waits. */
  boolean amplifying;

  boolean hasOutputs;

  /** Null until a grant has to wait. */
  private @Nullable Backlog backlog;

  /** The result of {@link Backlog#isStanding} at the last tick. */
  private boolean hasStandingBacklog;

  QueueFlows(FlowScheduler scheduler, SharedRateLimit sharedLimit, RowStore store, EventLoop loop) {
    this.store = store;
    remotePressure = new MeanPressure(loop);
    outputPressure = new MeanPressure(loop);
    deliveries =
        new TokenBucket(scheduler, sharedLimit, this::getDeliveryRole, this::getDeliveryPressure);
    // Arrivals ignore the output pressure, which would sustain itself in a cycle of queues.
    arrivals =
        new TokenBucket(
            scheduler,
            sharedLimit,
            () -> TokenBucket.Role.FINISHING,
            store::getWritePressure,
            deliveries.createQuotaSource(this::getArrivalQuotaFactor));
    sends =
        new TokenBucket(
            scheduler,
            sharedLimit,
            () -> TokenBucket.Role.ADMITTING,
            this::getSendPressure,
            deliveries.createQuotaSource(() -> getQuotaFactor(STANDING_SEND_QUOTA_FACTOR)));
  }

  List<TokenBucket> listFlows() {
    return List.of(sends, arrivals, deliveries);
  }

  void setBacklog(Backlog backlog) {
    if (this.backlog == null) {
      hasStandingBacklog = backlog.isStanding();
    }
    this.backlog = backlog;
  }

  void onTick() {
    prepayments.onTick();
    hasStandingBacklog = backlog != null && backlog.isStanding();
  }

  /** Returns whether a new instance can replace this one. */
  boolean isIdle() {
    return sends.isIdle()
        && arrivals.isIdle()
        && deliveries.isIdle()
        && !isWaitingForBroker()
        && !prepayments.isActive()
        && remotePressure.getPressure() == 0
        && outputPressure.getPressure() == 0;
  }

  private boolean isWaitingForBroker() {
    return backlog != null && backlog.isWaitingForBroker();
  }

  /** Returns the tokens that a flow gets for each one that the deliveries use. */
  private double getQuotaFactor(double standingFactor) {
    if (!isWaitingForBroker()) {
      return Double.POSITIVE_INFINITY;
    }
    return hasStandingBacklog ? standingFactor : 1;
  }

  /** In a cycle of queues, deliveries that wait for their outputs' arrivals must not slow those. */
  private double getArrivalQuotaFactor() {
    return DESTINATION_GAIN * outputPressure.getPressure() < TokenBucket.MIN_PRESSURE
        ? getQuotaFactor(STANDING_ARRIVAL_QUOTA_FACTOR)
        : Double.POSITIVE_INFINITY;
  }

  /** Deliveries that amplify, or turn a standing backlog into outputs, add work as sends do. */
  private TokenBucket.Role getDeliveryRole() {
    return prepayments.isPrepaying() || (hasStandingBacklog && hasOutputs)
        ? TokenBucket.Role.ADMITTING
        : TokenBucket.Role.FINISHING;
  }

  private double getDeliveryPressure() {
    double writePressure = hasOutputs ? store.getWritePressure() : 0;
    if (writePressure > 0 && !amplifying) {
      writePressure -= DELIVERY_PRESSURE_OFFSET;
    }
    double destinationPressure = DESTINATION_GAIN * outputPressure.getPressure();
    if (amplifying) {
      destinationPressure = Math.min(destinationPressure, MAX_AMPLIFYING_OUTPUT_PRESSURE);
    }
    return Math.max(writePressure, destinationPressure);
  }

  /** A send behind a standing backlog adds nothing to the current load of the outputs. */
  private double getSendPressure() {
    double destinationPressure =
        Math.max(
            hasStandingBacklog ? 0 : outputPressure.getPressure(), remotePressure.getPressure());
    return DESTINATION_GAIN * destinationPressure;
  }
}
