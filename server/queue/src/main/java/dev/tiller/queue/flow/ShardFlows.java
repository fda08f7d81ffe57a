package dev.tiller.queue.flow;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.collection.QueueMaps;
import dev.tiller.shard.ShardContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Consumer;

/**
 * The flows of one shard's active queues, and the exchange of pressure between a queue and those
 * that feed it. An idle flow may be replaced between tasks. Owned by the shard's loop.
 */
public final class ShardFlows {
  private static final double PERCENT = 100;

  /** A lease waits for a loop about 30 times, and the other loops can be much slower. */
  private static final int LOOP_DELAYS_PER_LEASE = 128;

  /** A lease waits for two to four writes, and other shards' disks can be much slower. */
  private static final int WRITE_DELAYS_PER_LEASE = 16;

  /** From this delay, writes wait for each other rather than for one sync. */
  private static final int CONGESTED_WRITE_DELAY_MS = 15;

  /** A message waits for one grant but for several writes, so that wait counts less. */
  private static final double BACKLOG_DELAY_WEIGHT = 0.5;

  /** Bounds the effect of a few slow queues or shards on a mean. */
  private static final long MAX_GRANT_DELAY_MS = 600;

  /** Below 1, so that a delay does not sustain itself in a cycle of queues. */
  private static final double DOWNSTREAM_FACTOR = 0.8;

  /** Arrivals can sustain a backlog, which must not stop the sends beside it. */
  private static final double MAX_BACKLOG_DELAY_MS = 240;

  private final ShardContext context;
  private final FlowScheduler scheduler;
  private final SharedRateLimit sharedLimit;
  private final Int2ObjectMap<QueueFlows> flowsByQueue = QueueMaps.createMap();

  /** How long this shard's recent grants have waited for the broker. */
  private final MeanDelay grantDelay = new MeanDelay();

  /** The backlog delays that the destinations of recent transfers have reported. */
  private final MeanDelay destinationDelay = new MeanDelay();

  private boolean paused;

  /** Creates an instance whose flows {@code scheduler} refills. */
  public ShardFlows(ShardContext context, FlowScheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
    sharedLimit =
        new SharedRateLimit(
            context.loop(), scheduler.getSettings(), context.store(), this::getAdmissionDelayMs);
  }

  /**
   * Returns the charge for storing messages. It is half as much again as that for delivering them,
   * so that a queue's backlog shrinks while both flows get equal shares.
   */
  public static long computeStoreCost(long messageCount, long byteCount) {
    return WorkCost.computeCost(messageCount, byteCount) * 3 / 2;
  }

  /** Returns the flow of the sends to a queue. */
  public TokenBucket getSendFlow(int queueId) {
    return getFlows(queueId).sends;
  }

  /** Returns the flow of a queue's grants and commits. */
  public TokenBucket getDeliveryFlow(int queueId) {
    return getFlows(queueId).deliveries;
  }

  /**
   * Reports that a grant has to wait. From now on, {@code backlog} limits the queue's sends and
   * arrivals by the tokens that its deliveries use.
   */
  public void onGrantDelayed(int queueId, Backlog backlog) {
    getFlows(queueId).setBacklog(backlog);
  }

  /** Returns whether the loop is saturated, and its delay can explain a lease's duration. */
  public boolean isLeaseDelayedByLoop(long leaseNanos) {
    return leaseNanos < LOOP_DELAYS_PER_LEASE * scheduler.getSaturationDelayNanos();
  }

  /** Returns the same for a disk of the majority. */
  public boolean isLeaseDelayedByDisk(long leaseNanos) {
    double delayMs = context.store().getWriteDelayMs();
    return delayMs >= CONGESTED_WRITE_DELAY_MS
        && leaseNanos < WRITE_DELAYS_PER_LEASE * delayMs * 1e6;
  }

  /** Records how long a grant's key has waited for the broker, which is mostly 0. */
  public void recordGrantDelay(long delayMs) {
    grantDelay.recordSample(Math.min(delayMs, MAX_GRANT_DELAY_MS));
  }

  /** Reports the backlog here and downstream to the source of a transfer. */
  public void reportBacklogDelay(TransferResponse.Builder response) {
    long nowMs = context.loop().getMonotonicMs();
    response.setBacklogDelayMs(
        (int)
            Math.max(
                grantDelay.getMeanMs(nowMs),
                DOWNSTREAM_FACTOR * destinationDelay.getMeanMs(nowMs)));
  }

  /**
   * Shortens a run so that its commit's expected excess fits in a burst, if the shard's admission
   * is limited. One commit of several MiB would otherwise exceed the target delay at any rate.
   */
  public int limitRunLength(int queueId, int maxRunLength) {
    long excessBytes =
        sharedLimit.isLimited() ? getFlows(queueId).prepayments.getExpectedExcessBytes() : 0;
    return excessBytes == 0
        ? maxRunLength
        : (int)
            Math.min(
                maxRunLength, Math.max(1, scheduler.getSettings().getBurstBytes() / excessBytes));
  }

  /** Charges a grant's messages, and the expected excess of its commit. */
  public void chargeGrant(int queueId, int messageCount, long byteCount) {
    QueueFlows flows = getFlows(queueId);
    flows.deliveries.chargeCost(
        WorkCost.computeCost(messageCount, byteCount)
            + flows.prepayments.prepayCommit(messageCount));
  }

  /** Charges a commit that costs at most a little more than its grant. */
  public void chargeOrdinaryCommit(int queueId, int messageCount, long excessBytes) {
    QueueFlows flows = getFlows(queueId);
    flows.prepayments.recordOrdinaryCommit(messageCount);
    if (excessBytes > 0) {
      flows.deliveries.chargeCost(excessBytes);
    }
  }

  /**
   * Makes the write pressure slow a queue's deliveries in full, until the queue is idle. Returns
   * the part of {@code excessBytes} that no grant has paid, which the caller must charge.
   */
  public long settleAmplifyingCommit(int queueId, int messageCount, long excessBytes) {
    QueueFlows flows = getFlows(queueId);
    flows.amplifying = true;
    return flows.prepayments.settleCommit(messageCount, excessBytes);
  }

  /** Charges the local outputs of a commit, and passes the pressure of all to its queue. */
  public void onOutputsStored(int sourceQueueId, List<MessageView> outputs) {
    if (outputs.isEmpty()) {
      return;
    }
    QueueFlows source = getFlows(sourceQueueId);
    source.hasOutputs = true;
    for (int index = 0; index < outputs.size(); index++) {
      MessageView output = outputs.get(index);
      int queueId = RouteKeys.getQueueId(output.routeKey());
      if (context.range().contains(output.routeKey())) {
        QueueFlows destination = getFlows(queueId);
        destination.arrivals.chargeCost(computeStoreCost(1, output.getSizeBytes()));
        source.outputPressure.recordSample(destination.arrivals.getDebtPressure());
      } else {
        QueueFlows destination = flowsByQueue.get(queueId);
        source.outputPressure.recordSample(
            destination == null ? 0 : destination.remotePressure.getPressure());
      }
    }
  }

  /** Charges a record from another shard, and reports its queue's pressure in {@code response}. */
  public void onRecordStored(MessageView message, TransferResponse.Builder response) {
    int queueId = RouteKeys.getQueueId(message.routeKey());
    TokenBucket arrivals = getFlows(queueId).arrivals;
    arrivals.chargeCost(computeStoreCost(1, message.getSizeBytes()));
    double pressure = arrivals.getDebtPressure();
    if (QueueFlows.DESTINATION_GAIN * pressure >= TokenBucket.MIN_PRESSURE) {
      response.putPressurePercentByQueue(queueId, (int) Math.ceil(pressure * PERCENT));
    }
  }

  /** Records the pressure that a shard has reported after storing a record for a queue. */
  public void onRecordTransferred(int queueId, TransferResponse response) {
    destinationDelay.recordSample(response.getBacklogDelayMs());
    int percent =
        response.getPressurePercentByQueueCount() == 0
            ? 0
            : response.getPressurePercentByQueueOrDefault(queueId, 0);
    QueueFlows flows = percent > 0 ? getFlows(queueId) : flowsByQueue.get(queueId);
    if (flows != null) {
      flows.remotePressure.recordSample(percent / PERCENT);
    }
  }

  /** Stops or resumes all work that can wait. */
  public void setPaused(boolean paused) {
    this.paused = paused;
    visitFlows(flow -> flow.setPaused(paused));
  }

  /** Checks the age of each backlog, and forgets the idle queues. */
  public void onTick() {
    flowsByQueue.values().forEach(QueueFlows::onTick);
    flowsByQueue.values().removeIf(QueueFlows::isIdle);
  }

  /** Ensures that no waiter runs any more. */
  public void close() {
    visitFlows(TokenBucket::close);
    // Until the next round, the scheduler keeps each charged bucket, and with it the stopped
    // leader.
    scheduler.scheduleRound();
  }

  private double getAdmissionDelayMs() {
    long nowMs = context.loop().getMonotonicMs();
    double backlogDelayMs =
        Math.max(grantDelay.getMeanMs(nowMs), destinationDelay.getMeanMs(nowMs));
    return Math.max(
        context.store().getWriteDelayMs(),
        BACKLOG_DELAY_WEIGHT * Math.min(backlogDelayMs, MAX_BACKLOG_DELAY_MS));
  }

  private void visitFlows(Consumer<TokenBucket> visitor) {
    flowsByQueue.values().forEach(flows -> flows.listFlows().forEach(visitor));
  }

  private QueueFlows getFlows(int queueId) {
    QueueFlows flows = flowsByQueue.get(queueId);
    if (flows == null) {
      flows = new QueueFlows(scheduler, sharedLimit, context.store(), context.loop());
      flowsByQueue.put(queueId, flows);
      if (paused) {
        flows.listFlows().forEach(flow -> flow.setPaused(true));
      }
    }
    return flows;
  }
}
