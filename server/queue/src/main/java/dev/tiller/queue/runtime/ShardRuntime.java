package dev.tiller.queue.runtime;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.waits.WaitProbes;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.flow.ShardFlows;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ShardContext;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What every part of one queue service uses. Like those parts, it is owned by the shard's loop and
 * lives for one period of leadership.
 */
public final class ShardRuntime {
  public final int shardId;
  public final KeyRange range;
  public final RowStore store;
  public final EventLoop loop;
  public final WaitProbes waits;
  public final Catalog catalog;
  public final ShardRouter router;
  public final QueueServiceSettings.Timing timing;
  public final QueueServiceSettings.Sizes sizes;
  public final QueueServiceSettings.Prepares prepares;
  public final ShardFlows flows;
  public final BatchGate batchGate;
  public final RefusalTracker commitRefusals;
  public final RefusalTracker forwardingRefusals;
  public final RandomGenerator random;
  public final QueueMetrics metrics;
  public final StateCache stateCache;
  public final RowFilter stateFilter;
  public final RefusedAttempts refusedAttempts;
  public final MemoryBudget.Account pinnedMemory;
  public final MemoryBudget.Account outboxMemory;
  public final MemoryBudget.Account leaseReserveMemory;
  public final MemoryBudget.Account cachedKeyMemory;
  public final MemoryBudget.Account prefetchMemory;
  public final MemoryBudget.Account sendMemory;
  public final MemoryBudget.Account deliveryMemory;
  public final MemoryBudget.Account sessionMemory;
  public final WorkBudget.Account pageMemory;

  public final WorkBudget.Account keyScanMemory;
  public final WorkBudget.Account tailReadMemory;
  public final WorkBudget.Account outgoingTransferMemory;
  public final WorkBudget.Account incomingTransferMemory;
  public final WorkBudget.Account copyMemory;
  public final MemoryPool subscriptionPool;
  private final WorkBudget.Account moveMemory;
  private final List<Runnable> stopActions = new ArrayList<>();
  private boolean stopped;

  /** Opens the service's memory accounts. */
  public ShardRuntime(ShardContext context, QueueDependencies dependencies) {
    shardId = context.shardId();
    range = context.range();
    store = context.store();
    loop = context.loop();
    waits = context.waits();
    catalog = dependencies.catalog();
    router = dependencies.router();
    timing = dependencies.settings().timing();
    sizes = dependencies.settings().sizes();
    prepares = dependencies.settings().prepares();
    flows = new ShardFlows(context, dependencies.flowScheduler());
    addStopAction(flows::close);
    commitRefusals = new RefusalTracker(loop::getMonotonicMs);
    forwardingRefusals = new RefusalTracker(loop::getMonotonicMs);
    batchGate = new BatchGate(this);
    random = dependencies.random();
    metrics = dependencies.metrics();
    QueueMemory memory = dependencies.memory();
    stateCache = memory.stateCache();
    stateFilter = memory.stateFilter();
    refusedAttempts = memory.refusedAttempts();
    pinnedMemory = openAccount(memory.pinned());
    outboxMemory = openAccount(memory.outbox());
    leaseReserveMemory = openAccount(memory.leaseReserve());
    cachedKeyMemory = openAccount(memory.cachedKeys());
    prefetchMemory = openAccount(memory.prefetched());
    sendMemory = openAccount(memory.sends());
    deliveryMemory = openAccount(memory.deliveries());
    sessionMemory = openAccount(memory.sessions());
    pageMemory = openAccount(memory.work().pages());
    moveMemory = openAccount(memory.work().moves());
    keyScanMemory = openAccount(memory.work().keyScans());
    tailReadMemory = openAccount(memory.work().tailReads());
    outgoingTransferMemory = openAccount(memory.work().outgoingTransfers());
    incomingTransferMemory = openAccount(memory.work().incomingTransfers());
    copyMemory = openAccount(memory.work().copies());
    subscriptionPool = memory.subscriptions();
  }

  /** Creates a timer that lasts until the service stops. */
  public CoalescingTimer createTimer(Runnable task) {
    CoalescingTimer timer = new CoalescingTimer(loop, task);
    addStopAction(timer::close);
    return timer;
  }

  /** Runs {@code task} once after a short delay, unless the service has stopped by then. */
  public void scheduleTask(long delayMs, Runnable task) {
    loop.schedule(
        delayMs,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  /**
   * Passes the memory for moving stored messages of {@code messageBytes} to {@code task}, possibly
   * inline. A message is in memory as its row, as its parsed form and as its copy.
   */
  public void reserveMove(long messageBytes, Consumer<WorkBudget.Reservation> task) {
    moveMemory.reserveBytes(3 * messageBytes, task);
  }

  /** Runs {@code next} once the log, and a full disk, allow more than {@code copiedBytes}. */
  public void paceCopies(long copiedBytes, Runnable next) {
    long drainBytesPerMs = store.getDrainBytesPerMs();
    long delayMs = drainBytesPerMs == 0 ? 0 : copiedBytes / drainBytesPerMs;
    store.afterCommit(() -> scheduleTask(delayMs, next));
  }

  /** Makes one attempt of a request to another shard. A stopped service gets no response. */
  public void sendTransfer(
      long routeKey, TransferRequest.Builder request, ResponseHandler handler) {
    sendTransfer(routeKey, ProtobufRequest.of(createTransfer(request)), handler);
  }

  /** Does the same for a packed request that has the cut number, and only borrows it. */
  public void sendTransfer(long routeKey, RequestBody request, ResponseHandler handler) {
    router.sendToKey(routeKey, request, response -> onTransferResponse(response, handler));
  }

  /** Repeats {@link #sendTransfer} until it has a final result or {@code timeoutMs} has passed. */
  public void callTransfer(
      long routeKey, TransferRequest.Builder request, long timeoutMs, ResponseHandler handler) {
    router.callKey(
        routeKey,
        createTransfer(request),
        timeoutMs,
        (response, earlierOutcomeUnknown) -> onTransferResponse(response, handler));
  }

  private Request.Builder createTransfer(TransferRequest.Builder request) {
    return Request.newBuilder().setTransfer(request.setCutNumber(store.getCutClock().getNumber()));
  }

  private void onTransferResponse(Response response, ResponseHandler handler) {
    if (!stopped) {
      store.getCutClock().raiseNumber(response.getCutNumber());
      handler.onResponse(response);
    }
  }

  /** Sends a response that depends on replicated state. */
  public void respondAfterCommit(Call call, Response.Builder response) {
    store.afterCommit(() -> call.respond(response));
  }

  /** Sends a refusal that depends on replicated state. */
  public void failAfterCommit(Call call, Failure failure) {
    store.afterCommit(() -> call.fail(failure));
  }

  /** Returns the route keys of a queue within this shard. The queue must overlap the shard. */
  public KeyRange getQueueRange(int queueId) {
    return new KeyRange(
        Math.max(range.start(), RouteKeys.getQueueStart(queueId)),
        Math.min(range.end() - 1, RouteKeys.getQueueEnd(queueId) - 1) + 1);
  }

  /** Returns whether some route keys of a queue belong to this shard. */
  public boolean overlapsQueue(int queueId) {
    return queueId >= RouteKeys.getQueueId(range.start())
        && queueId <= RouteKeys.getQueueId(range.end() - 1);
  }

  /** Returns the refusal of a route key that belongs to another shard, or null. */
  public @Nullable Failure checkRouteKey(long routeKey) {
    return range.contains(routeKey) ? null : createWrongShard();
  }

  /** Returns the refusal that makes a caller refresh its routing table. */
  public Failure createWrongShard() {
    return Failures.create(
        FailureCode.WRONG_SHARD,
        "shard " + shardId + " has the route keys [" + range.start() + ", " + range.end() + ")");
  }

  /** Returns the refusal of a request for a queue that the catalog lacks. */
  public Failure createUnknownQueue(int queueId) {
    return catalog.isDeleted(queueId)
        ? createQueueNotFound(queueId)
        : Failures.create(FailureCode.STALE_METADATA, "queue " + queueId + " is not yet known");
  }

  /** Returns the refusal of a request for a deleted queue. */
  public static Failure createQueueNotFound(int queueId) {
    return Failures.create(FailureCode.QUEUE_NOT_FOUND, "queue " + queueId + " is deleted");
  }

  /**
   * Returns the refusal if a queue is unknown or {@code principal} lacks a right on it, or null.
   */
  public @Nullable Failure checkAccess(Principal principal, Principal.Right right, int queueId) {
    QueueDescriptor queue = catalog.findQueue(queueId);
    if (queue == null) {
      return createUnknownQueue(queueId);
    }
    return principal.hasRight(right, queue.getName())
        ? null
        : Failures.create(
            FailureCode.PERMISSION_DENIED,
            "\"%s\" lacks the %s right on queue %s"
                .formatted(principal.getName(), right, describeQueue(principal, queueId)));
  }

  /**
   * Returns the refusal if the cluster's feature level does not allow a message's options, or null.
   */
  public @Nullable Failure checkOptions(MessageView message) {
    return message.hasOptions()
        ? catalog.checkFeatureLevel(
            FeatureLevel.V4, message.isTimer() ? "a timer" : "a message with a TTL")
        : null;
  }

  /** Returns a queue's name in quotes if {@code principal} may know it, and otherwise its ID. */
  public String describeQueue(Principal principal, int queueId) {
    QueueDescriptor queue = catalog.findQueue(queueId);
    return queue != null && principal.canSeeQueue(queue.getName())
        ? "\"" + queue.getName() + "\""
        : Integer.toString(queueId);
  }

  /** Does {@link #checkAccess} for a send or an output, which may name a topic. */
  public @Nullable Failure checkSendAccess(Principal principal, int queueId) {
    QueueDescriptor topic = catalog.hasTopics() ? catalog.findTopic(queueId) : null;
    if (topic == null) {
      return checkAccess(principal, Principal.Right.SEND, queueId);
    }
    String name = topic.getName();
    return principal.hasRight(Principal.Right.SEND, name)
        ? null
        : Failures.create(
            FailureCode.PERMISSION_DENIED,
            "\"%s\" lacks the SEND right on %s"
                .formatted(
                    principal.getName(),
                    principal.canSeeQueue(name) ? Topics.describeName(name) : "topic " + queueId));
  }

  /** Does {@link #checkAccess} for a read of state, which either of two rights allows. */
  public @Nullable Failure checkStateAccess(Principal principal, int queueId) {
    Failure failure = checkAccess(principal, Principal.Right.CONSUME, queueId);
    return failure == null || checkAccess(principal, Principal.Right.READ, queueId) == null
        ? null
        : failure;
  }

  /**
   * Fails a call whose token has been revoked since its rights were checked, and returns whether it
   * did. A request that has waited must call this before it writes.
   */
  public static boolean failIfRevoked(Call call) {
    boolean revoked = call.getPrincipal().isRevoked();
    if (revoked) {
      call.fail(Failures.TOKEN_REVOKED);
    }
    return revoked;
  }

  /** Runs {@code action} when the service stops. */
  public void addStopAction(Runnable action) {
    stopActions.add(action);
  }

  /** Cancels all timers and releases all memory accounts. */
  public void stop() {
    stopped = true;
    stopActions.forEach(Runnable::run);
    stopActions.clear();
  }

  private WorkBudget.Account openAccount(WorkBudget budget) {
    WorkBudget.Account account = budget.openAccount(loop);
    addStopAction(account::close);
    return account;
  }

  private MemoryBudget.Account openAccount(MemoryBudget budget) {
    MemoryBudget.Account account = budget.openAccount();
    addStopAction(account::close);
    return account;
  }
}
