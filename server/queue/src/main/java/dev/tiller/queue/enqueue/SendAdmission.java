package dev.tiller.queue.enqueue;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.ReserveDepth;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.quota.QuotaTracker;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides which queues have no room for sends. {@link GrowthLimiter} limits other writes. */
public final class SendAdmission implements ShardComponent {
  static final Failure DESTINATION_REFUSAL =
      createRefusal("the destination shard is full, overloaded or unavailable");
  private static final Failure DISK_REFUSAL = createRefusal("the disk is full");
  private static final Failure OUTBOX_REFUSAL =
      createRefusal("too many earlier messages wait for another shard to store them");

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final Outbox outbox;
  private final QuotaTracker quotas;
  private final ReservedDepths reservedDepths;

  /** For the shard's first and last queue, if they have a limit and span shards. */
  private final Map<QueueState, RemoteDepths> remoteDepthsByQueue = new HashMap<>();

  /** Creates an instance. */
  public SendAdmission(
      ShardRuntime runtime, QueueTable queues, Outbox outbox, QuotaTracker quotas) {
    this.quotas = quotas;
    this.runtime = runtime;
    this.queues = queues;
    this.outbox = outbox;
    reservedDepths = new ReservedDepths(runtime.loop);
  }

  public QuotaTracker getQuotas() {
    return quotas;
  }

  /** Returns the refusal of a send to {@code routeKey}, or null if it is accepted now. */
  public @Nullable Failure checkSend(long routeKey) {
    return addQueueName(routeKey, findRefusal(routeKey));
  }

  /**
   * Like {@link #checkSend(long)}, for a send of {@code session} on its own shard.
   *
   * @param reservation the result of {@link #createReservation}, after its answers
   */
  public @Nullable Failure checkSend(
      RowKey session, long routeKey, int messageCount, @Nullable DepthReservation reservation) {
    Failure refusal =
        reservation == null ? null : reservation.findRefusal(RouteKeys.getQueueId(routeKey));
    if (refusal == null) {
      refusal =
          outbox.getMemory().isRefusingRecord(session, routeKey, messageCount)
              ? OUTBOX_REFUSAL
              : findRefusal(routeKey);
    }
    return addQueueName(routeKey, refusal);
  }

  /**
   * Returns the refusal of a send that a topic copies to {@code routeKey}, or null. The
   * subscriber's own limits refuse nothing, and the refusal does not name it.
   */
  public @Nullable Failure checkCopy(RowKey owner, long routeKey, int copyCount) {
    Failure refusal = null;
    if (runtime.store.isDiskFull()) {
      refusal = DISK_REFUSAL;
    } else if (outbox.getMemory().isRefusingRecord(owner, routeKey, copyCount)) {
      refusal = OUTBOX_REFUSAL;
    } else if (!runtime.range.contains(routeKey) && outbox.isRefusingCopies(routeKey)) {
      refusal = DESTINATION_REFUSAL;
    }
    return refusal == null ? null : createRefusal("a topic refuses sends: " + refusal.getDetail());
  }

  /** Returns whether a queue has more messages than its {@code max_depth}. */
  public boolean isAboveMaxDepth(QueueState queue) {
    return computeFreeCapacity(queue) < 0;
  }

  /** Returns the reservation that a send of {@code messages} needs, or null if it needs none. */
  public @Nullable DepthReservation createReservation(List<MessageView> messages) {
    DepthReservation reservation = null;
    for (int index = 0; index < messages.size(); index++) {
      long routeKey = messages.get(index).routeKey();
      if (!runtime.range.contains(routeKey)
          && getMaxDepth(RouteKeys.getQueueId(routeKey)) != 0
          && runtime.catalog.hasFeatureLevel(FeatureLevel.V4)) {
        reservation = reservation == null ? new DepthReservation(runtime) : reservation;
        reservation.addMessage(routeKey);
      }
    }
    return reservation;
  }

  /** Counts a refused send for the shard's status if another shard has no disk space for it. */
  public void recordRefusal(long routeKey) {
    if (runtime.range.contains(routeKey) || runtime.store.isDiskFull()) {
      return;
    }
    // A destination of an earlier build does not distinguish a full disk from max_depth.
    if (outbox.isDestinationOutOfSpace(routeKey)
        || outbox.hasReportedFullDisk(routeKey)
        || (outbox.hasReportedRefusal(routeKey)
            && getMaxDepth(RouteKeys.getQueueId(routeKey)) == 0)) {
      runtime.forwardingRefusals.recordRefusal();
    }
  }

  /** Polls other shards even without sends, so that the next send is judged by recent depths. */
  @Override
  public void onTick() {
    pollIfDivided(runtime.range.start());
    pollIfDivided(runtime.range.end());
    reservedDepths.removeExpiredReservations();
  }

  /** Returns whether other shards should stop forwarding sends to {@code routeKey}. */
  boolean isRefusingSends(long routeKey) {
    // The shard of a redirected record's route key may be another one.
    return runtime.store.isDiskFull()
        || (runtime.range.contains(routeKey)
            ? computeFreeCapacity(queues.getQueue(RouteKeys.getQueueId(routeKey))) <= 0
            : outbox.isRefusingSends(routeKey));
  }

  /** Nothing is stored, so the answer waits for no commit. */
  void onReserveDepth(Call call, ReserveDepth request) {
    runWithQueue(
        call,
        request.getRouteKey(),
        queue -> {
          // A repeated request must not count against itself.
          reservedDepths.removeReservation(request.getReservationId());
          Failure refusal = checkDepth(queue);
          if (refusal != null) {
            return TransferResponse.newBuilder().setDepthRefusal(refusal);
          }
          reservedDepths.addReservation(
              request.getReservationId(), queue.queueId, request.getMessageCount());
          return TransferResponse.newBuilder();
        });
  }

  void onReleaseDepth(Call call, long reservationId) {
    reservedDepths.removeReservation(reservationId);
    call.respond(Response.newBuilder());
  }

  /** The answer is only an estimate, so it waits for no commit. */
  void onQueryDepth(Call call, long routeKey) {
    runWithQueue(
        call,
        routeKey,
        queue -> {
          queues.recountIfEstimated(queue);
          return TransferResponse.newBuilder()
              .setDepth(Math.max(0, queue.getDepth()))
              .setDepthEndKey(queue.range.end());
        });
  }

  private void runWithQueue(
      Call call, long routeKey, Function<QueueState, TransferResponse.Builder> handler) {
    if (!runtime.range.contains(routeKey)) {
      call.fail(runtime.createWrongShard());
      return;
    }
    DependentTask operation = new DependentTask();
    QueueState queue = queues.acquireQueue(RouteKeys.getQueueId(routeKey), operation);
    operation.start(() -> call.respond(Response.newBuilder().setTransfer(handler.apply(queue))));
  }

  private void pollIfDivided(long boundaryKey) {
    int queueId = RouteKeys.getQueueId(boundaryKey);
    if (boundaryKey != RouteKeys.getQueueStart(queueId) && getMaxDepth(queueId) != 0) {
      getRemoteDepths(queues.getQueue(queueId)).onTick();
    }
  }

  private @Nullable Failure findRefusal(long routeKey) {
    if (runtime.store.isDiskFull()) {
      return DISK_REFUSAL;
    }
    if (!runtime.range.contains(routeKey)) {
      return outbox.isRefusingSends(routeKey) ? DESTINATION_REFUSAL : null;
    }
    return checkDepth(queues.getQueue(RouteKeys.getQueueId(routeKey)));
  }

  private @Nullable Failure addQueueName(long routeKey, @Nullable Failure refusal) {
    if (refusal == null) {
      return null;
    }
    QueueDescriptor queue = runtime.catalog.findQueue(RouteKeys.getQueueId(routeKey));
    return queue == null
        ? null
        : refusal.toBuilder()
            .setDetail("queue \"" + queue.getName() + "\" refuses sends: " + refusal.getDetail())
            .build();
  }

  /**
   * A reservation also counts between the storing of its messages and its release, so a refusal
   * because of reservations does not claim that the queue is full.
   */
  private @Nullable Failure checkDepth(QueueState queue) {
    long freeCapacity = computeFreeCapacity(queue);
    if (freeCapacity > reservedDepths.getMessageCount(queue.queueId)) {
      return null;
    }
    long maxDepth = getMaxDepth(queue.queueId);
    return freeCapacity > 0
        ? createRefusal("sends in progress may reach its max_depth of " + maxDepth)
        : createRefusal("it has reached its max_depth of " + maxDepth).toBuilder()
            .setAtMaxDepth(true)
            .build();
  }

  private long computeFreeCapacity(QueueState queue) {
    long maxDepth = getMaxDepth(queue.queueId);
    if (maxDepth == 0) {
      return Long.MAX_VALUE;
    }
    long freeCapacity = maxDepth - Math.max(0, queue.getDepth());
    if (queue.getRangeShare() < 1) {
      queues.recountIfEstimated(queue);
      RemoteDepths remoteDepths = getRemoteDepths(queue);
      freeCapacity -= remoteDepths.getTotalDepth();
      remoteDepths.pollIfNearLimit(freeCapacity);
    }
    return freeCapacity;
  }

  private static Failure createRefusal(String reason) {
    return Failures.create(FailureCode.OVERLOADED, reason);
  }

  private long getMaxDepth(int queueId) {
    QueueDescriptor descriptor = runtime.catalog.findQueue(queueId);
    return descriptor == null ? 0 : descriptor.getSettings().getMaxDepth();
  }

  private RemoteDepths getRemoteDepths(QueueState queue) {
    return remoteDepthsByQueue.computeIfAbsent(queue, unused -> new RemoteDepths(runtime, queue));
  }
}
