package dev.tiller.queue;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.queue.merge.RetiredShard;
import dev.tiller.queue.ordering.LoadSampler;
import dev.tiller.queue.producer.ProducerBacklog;
import dev.tiller.queue.producer.SendScheduler;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.QueueDependencies;
import dev.tiller.queue.runtime.RowFilter;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.ShardContext;
import dev.tiller.shard.ShardService;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The service of a queue shard's leader. It holds calls back while it recovers and while a split
 * waits for the outbox to drain, and otherwise passes them to its {@link QueueShard}. It and all
 * its parts are owned by the shard's loop.
 */
public final class QueueService implements ShardService {
  private static final long SPLIT_POLL_MS = 1;

  /** A split waits at most this many timeouts for an outbox that keeps draining. */
  private static final int MAX_SPLIT_TIMEOUTS = 2;

  /** The heap that a waiting call needs beyond its encoded size. */
  private static final int CALL_OVERHEAD_BYTES = 400;

  /** A call that waited longer could take effect after its caller has given up. */
  private static final long CALL_TIMEOUT_MS = 5000;

  private record WaitingCall(Call call, long deadlineMs) {}

  private final ShardRuntime runtime;
  private final RowFilter idempotencyFilter;
  private final SendScheduler sendScheduler;
  private final ProducerBacklog producerBacklog;
  private final LoadSampler loadSampler = new LoadSampler();
  private final ArrayDeque<WaitingCall> waitingCalls = new ArrayDeque<>();
  private final CoalescingTimer expiryTimer;

  /** Null until the shard row has been read. */
  private @Nullable QueueShard shard;

  /** Replaces {@link #shard} if the shard row has evidence of a rollback. */
  private @Nullable RolledBackShard rolledBackShard;

  /** Replaces {@link #shard} if the shard has stopped for a merge. */
  private @Nullable RetiredShard retiredShard;

  private boolean recovered;
  private boolean splitting;

  /** Creates the service and starts its recovery. */
  public QueueService(ShardContext context, QueueDependencies dependencies) {
    runtime = new ShardRuntime(context, dependencies);
    idempotencyFilter = dependencies.memory().idempotencyFilter();
    expiryTimer = runtime.createTimer(this::expireWaitingCalls);
    producerBacklog = new ProducerBacklog(runtime.loop::getMonotonicMs);
    sendScheduler =
        new SendScheduler(
            runtime,
            (call, throttled, onReleased) ->
                requireNonNull(shard).handleSend(call, throttled, onReleased));
    runtime.waits.addCondition(
        Wait.Stage.RECOVERY, () -> !recovered && !isRolledBack() && retiredShard == null);
    runtime.waits.addCondition(Wait.Stage.SPLIT, () -> splitting);
    context.store().get(ShardMetadata.getRowKey(context.range().start()), this::onShardRowRead);
  }

  @Override
  public void onCall(Call call) {
    if (rolledBackShard != null) {
      rolledBackShard.handleCall(call);
    } else if (retiredShard != null) {
      retiredShard.handleCall(call);
    } else if (call.getBody() instanceof SendView send) {
      producerBacklog.recordSend(send);
      sendScheduler.onSend(call);
    } else if (canServeNow(call)) {
      requireNonNull(shard).handleCall(call);
    } else {
      runtime.sendMemory.addBytes(getHeapBytes(call));
      waitingCalls.add(new WaitingCall(call, runtime.loop.getMonotonicMs() + CALL_TIMEOUT_MS));
      expiryTimer.scheduleWithin(CALL_TIMEOUT_MS);
    }
  }

  @Override
  public void beforeSeal() {
    if (rolledBackShard != null) {
      rolledBackShard.beforeSeal();
    } else if (retiredShard == null) {
      requireNonNull(shard).beforeSeal();
    }
  }

  /**
   * Until that replica has applied a batch, it would raise the fencing tokens to its own clock as
   * the next leader.
   */
  @Override
  public void onReplicaStarted() {
    if (recovered) {
      runtime.store.requestCommit();
    }
  }

  @Override
  public void stop() {
    Failure failure =
        Failures.create(
            FailureCode.NOT_LEADER, "shard " + runtime.shardId + " split or changed its leader");
    sendScheduler.failWaitingSends(failure);
    drainWaitingCalls(call -> call.fail(failure));
    runtime.stop();
  }

  @Override
  public long getOperationCount() {
    return loadSampler.getOperationCount();
  }

  @Override
  public boolean isRolledBack() {
    return rolledBackShard != null;
  }

  @Override
  public boolean isRefusingCommits() {
    return runtime.commitRefusals.isSustained()
        || (shard != null && shard.getOutbox().hasStalledOutputs());
  }

  @Override
  public boolean canOmitRows(int table) {
    return table == Tables.MESSAGE || table == Tables.OUTBOX;
  }

  @Override
  public boolean isRefusingForwarding() {
    return runtime.forwardingRefusals.isSustained()
        || (shard != null && shard.getOutbox().hasStalledSends());
  }

  @Override
  public long getWaitingSendCount() {
    return producerBacklog.getWaitingCount() + sendScheduler.getWaitingMessageCount();
  }

  @Override
  public List<Long> chooseSplitKeys(int partCount) {
    return loadSampler.chooseSplitKeys(partCount);
  }

  @Override
  public List<Long> divideRowsOf(long routeKey) {
    return shard == null ? List.of() : shard.getTailTrimmer().dividePartition(routeKey);
  }

  @Override
  public List<Long> alignSplitKeys(List<Long> splitKeys) {
    return shard == null ? splitKeys : shard.getTailTrimmer().alignSplitKeys(splitKeys);
  }

  @Override
  public long estimateBytesPerChild() {
    return shard == null ? 0 : shard.estimateBytesPerChild();
  }

  @Override
  public void prepareSplit(List<Long> splitKeys, Consumer<Boolean> onPrepared) {
    long timeoutMs = runtime.timing.splitTimeoutMs();
    if (!recovered || splitting || isOutboxStalled()) {
      runtime.waits.recordIncident(
          Incident.Kind.REFUSED_SPLIT, recovered ? "the outbox lags" : "the leader is recovering");
      onPrepared.accept(false);
      return;
    }
    if (!requireNonNull(shard).getTailTrimmer().closePartitions(splitKeys)) {
      runtime.waits.recordIncident(Incident.Kind.REFUSED_SPLIT, "a tail must move first");
      onPrepared.accept(false);
      return;
    }
    splitting = true;
    sendScheduler.setPaused(true);
    pollSplit(
        splitKeys, runtime.loop.getMonotonicMs() + MAX_SPLIT_TIMEOUTS * timeoutMs, onPrepared);
  }

  private void pollSplit(List<Long> splitKeys, long deadlineMs, Consumer<Boolean> onPrepared) {
    QueueShard recoveredShard = requireNonNull(shard);
    if (recoveredShard.isReadyToSplit(splitKeys)) {
      recoveredShard.writeSplit(splitKeys);
      onPrepared.accept(true);
    } else if (runtime.loop.getMonotonicMs() < deadlineMs && !isOutboxStalled()) {
      runtime.scheduleTask(SPLIT_POLL_MS, () -> pollSplit(splitKeys, deadlineMs, onPrepared));
    } else {
      splitting = false;
      runtime.waits.recordIncident(Incident.Kind.REFUSED_SPLIT, "the outbox did not drain in time");
      onPrepared.accept(false);
      resumeCalls();
    }
  }

  private boolean isOutboxStalled() {
    return requireNonNull(shard).getOutbox().getLagMs() >= runtime.timing.splitTimeoutMs();
  }

  private void onShardRowRead(@Nullable ByteString value) {
    ShardMetadata metadata = new ShardMetadata(runtime, value);
    if (metadata.getRow().getRetiredVersion() != 0) {
      retiredShard = new RetiredShard(runtime.shardId, metadata.getRow().build());
      sendScheduler.failWaitingSends(runtime.createWrongShard());
      drainWaitingCalls(retiredShard::handleCall);
      return;
    }
    Failure rollbackFailure = metadata.getIssuers().findRollbackFailure();
    if (rollbackFailure != null) {
      rolledBackShard = new RolledBackShard(runtime, metadata, rollbackFailure);
      sendScheduler.failWaitingSends(rollbackFailure);
      drainWaitingCalls(rolledBackShard::handleCall);
      return;
    }
    QueueShard newShard = new QueueShard(runtime, metadata, loadSampler, idempotencyFilter);
    shard = newShard;
    newShard.getCatalogBarrier().awaitCatalog(() -> newShard.recoverState(this::onRecovered));
  }

  private void onRecovered() {
    recovered = true;
    resumeCalls();
  }

  private void resumeCalls() {
    sendScheduler.setPaused(false);
    drainWaitingCalls(
        call -> {
          // The broker may have admitted the call with an older catalog.
          if (!ShardRuntime.failIfRevoked(call)) {
            requireNonNull(shard).handleCall(call);
          }
        });
  }

  private void drainWaitingCalls(Consumer<Call> handler) {
    while (!waitingCalls.isEmpty()) {
      handler.accept(takeWaitingCall());
    }
  }

  private void expireWaitingCalls() {
    long nowMs = runtime.loop.getMonotonicMs();
    while (!waitingCalls.isEmpty() && waitingCalls.getFirst().deadlineMs() <= nowMs) {
      takeWaitingCall()
          .fail(
              FailureCode.UNAVAILABLE,
              "shard %d has been recovering or splitting for %d ms"
                  .formatted(runtime.shardId, CALL_TIMEOUT_MS));
    }
    if (!waitingCalls.isEmpty()) {
      expiryTimer.scheduleWithin(waitingCalls.getFirst().deadlineMs() - nowMs);
    }
  }

  private Call takeWaitingCall() {
    Call call = waitingCalls.remove().call();
    runtime.sendMemory.releaseBytes(getHeapBytes(call));
    return call;
  }

  private boolean canServeNow(Call call) {
    return recovered
        ? !splitting || isServedDuringSplit(call)
        : shard != null && shard.isServedDuringRecovery(call);
  }

  /** Two shards that split at once drain into each other, and a pause must not end leases. */
  private static boolean isServedDuringSplit(Call call) {
    return call.getBody().isBetweenShards() || call.getRequest().hasRenew();
  }

  private static long getHeapBytes(Call call) {
    return call.getBody().getSizeBytes() + CALL_OVERHEAD_BYTES;
  }
}
