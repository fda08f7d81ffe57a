package dev.tiller.queue.lease;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.CommitResult;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Accepts or refuses commits. The reply to an accepted one waits until every output is stored. */
public final class CommitHandler {
  private static final int LATENCY_SAMPLE_INTERVAL = 61;

  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final KeyTable keys;
  private final LeaseTable leases;
  private final CommitWriter commitWriter;
  private final MessageWriter writer;
  private final Outbox outbox;
  private final CommitAdmission admission;
  private long commitCount;

  /** Creates a handler. */
  public CommitHandler(
      ShardRuntime runtime,
      KeyTable keys,
      LeaseTable leases,
      CommitWriter commitWriter,
      MessageWriter writer,
      Outbox outbox,
      GrowthLimiter growth) {
    this.runtime = runtime;
    this.growth = growth;
    this.keys = keys;
    this.leases = leases;
    this.commitWriter = commitWriter;
    this.writer = writer;
    this.outbox = outbox;
    admission = new CommitAdmission(runtime, leases);
  }

  /** Handles a {@link Commit}. */
  public void onCommit(Call call) {
    Commit commit = call.getRequest().getCommit();
    Failure failure = checkRequest(call.getPrincipal(), commit);
    if (failure != null) {
      runtime.failAfterCommit(call, failure);
      return;
    }
    LeaseHandle handle = commit.getLease();
    Operation operation = new Operation();
    KeyEntry entry = keys.acquireKey(handle.getRouteKey(), handle.getKey(), operation);
    if (commit.getFirstIndex() > 0) {
      // An output of a later part of a run would reveal an earlier part that is still incomplete.
      entry.appendWait(operation, outbox::runWhenStoredOrOverdue);
    } else if (entry.mayBecomePrepared()) {
      entry.appendWait(operation, outbox.getPrepares()::runWhenDecidedOrOverdue);
    }
    entry.appendOperation(operation);
    admission.admitCommit(entry, commit, () -> startCommit(call, entry, operation));
  }

  private void startCommit(Call call, KeyEntry entry, Operation operation) {
    Commit commit = call.getRequest().getCommit();
    MessageWriter.Batch outputs = writer.prepareBatch(commit.getOutputsList(), operation);
    operation.start(
        () -> {
          executeCommit(call, entry, outputs);
          outputs.close();
          keys.releaseKey(entry);
        });
  }

  private @Nullable Failure checkRequest(Principal principal, Commit commit) {
    int tokenCount = commit.getLease().getTokenCount();
    Failure failure = leases.checkHandle(principal, commit.getLease());
    if (failure == null) {
      failure = Validation.checkRange("first_index", commit.getFirstIndex(), 0, tokenCount - 1);
    }
    if (failure == null) {
      int maxCount = tokenCount - commit.getFirstIndex();
      failure = Validation.checkRange("message_count", commit.getMessageCount(), 1, maxCount);
    }
    return failure != null ? failure : Validation.checkCommit(commit);
  }

  private void executeCommit(Call call, KeyEntry entry, MessageWriter.Batch outputs) {
    if (entry.isPrepared()) {
      call.fail(LeaseHandler.UNDECIDED_COMMIT);
      return;
    }
    Commit commit = call.getRequest().getCommit();
    int endIndex = commit.getFirstIndex() + commit.getMessageCount();
    Lease lease = leases.findLiveLease(entry, commit.getLease());
    if (lease == null) {
      runtime.store.afterCommit(() -> answerEndedLease(call, entry.getRowKey(), endIndex));
      return;
    }
    if (endIndex <= lease.getCommittedCount()) {
      outbox.answerWhenCommittedAndStored(entry.getRowKey(), call, () -> answerDuplicate(call));
      return;
    }
    if (isComputedFromReplacedState(commit, lease)) {
      refuseStaleState(call, entry);
      return;
    }
    if (commit.getFirstIndex() > 0 && outbox.hasRecords(entry.getRowKey())) {
      call.fail(FailureCode.UNAVAILABLE, "another shard has not stored the run's earlier outputs");
      return;
    }
    Failure failure = checkNewCommit(call.getPrincipal(), commit, lease);
    if (failure != null) {
      runtime.failAfterCommit(call, failure);
      return;
    }
    if (growth.shouldRefuseCommit(entry, lease, commit)) {
      runtime.failAfterCommit(
          call,
          Failures.create(
              FailureCode.OVERLOADED,
              "the disk is full: the commit's outputs or state would grow a queue further"));
      return;
    }
    growth.recordCommit(entry, lease, commit);
    commitWriter.writeCommit(entry, lease, commit, outputs);
    runtime.flows.onOutputsStored(entry.queue.queueId, commit.getOutputsList());
    outbox.answerWhenCommittedAndStored(entry.getRowKey(), call, createReply(call));
  }

  private static boolean isComputedFromReplacedState(Commit commit, Lease lease) {
    return lease.isStateChanged()
        && !commit.getChainedState()
        && (commit.hasState() || commit.getDeleteState())
        && commit.getFirstIndex() == lease.getCommittedCount();
  }

  /** Ends the lease, so that its messages are delivered again with the current state. */
  private void refuseStaleState(Call call, KeyEntry entry) {
    leases.revokeLease(entry);
    runtime.metrics.rejectedCommits.increment();
    runtime.failAfterCommit(
        call,
        Failures.create(
            FailureCode.LEASE_EXPIRED,
            "an earlier message of the key has replaced the state that this delivery carried, so"
                + " the message is delivered again with the current state; a worker that passes"
                + " the state from each message to the next sets chained_state"));
  }

  private @Nullable Failure checkNewCommit(Principal principal, Commit commit, Lease lease) {
    if (commit.getFirstIndex() != lease.getCommittedCount()) {
      return Failures.create(
          FailureCode.SEQUENCE_GAP,
          "first_index is %d but the run's first uncommitted message has index %d"
              .formatted(commit.getFirstIndex(), lease.getCommittedCount()));
    }
    return checkOutputQueues(principal, commit);
  }

  private @Nullable Failure checkOutputQueues(Principal principal, Commit commit) {
    Failure failure = null;
    for (int index = 0; failure == null && index < commit.getOutputsCount(); index++) {
      int queueId = RouteKeys.getQueueId(commit.getOutputs(index).getRouteKey());
      failure = runtime.checkAccess(principal, Principal.Right.SEND, queueId);
    }
    return failure;
  }

  private Runnable createReply(Call call) {
    Runnable reply =
        () -> call.respond(Response.newBuilder().setCommit(CommitResult.getDefaultInstance()));
    if (commitCount++ % LATENCY_SAMPLE_INTERVAL != 0) {
      return reply;
    }
    long startNanos = runtime.loop.getMonotonicNanos();
    return () -> {
      reply.run();
      long latencyNanos = runtime.loop.getMonotonicNanos() - startNanos;
      runtime.metrics.commitLatency.record(Duration.ofNanos(latencyNanos));
    };
  }

  private void answerEndedLease(Call call, RowKey owner, int endIndex) {
    LeaseHandle handle = call.getRequest().getCommit().getLease();
    leases
        .getRevocations()
        .readOutcome(
            handle,
            endIndex,
            outcome -> {
              switch (outcome) {
                case COMMITTED -> outbox.answerWhenStored(owner, call, () -> answerDuplicate(call));
                case REVOKED -> {
                  runtime.metrics.rejectedCommits.increment();
                  call.respond(LeaseHandler.createLeaseExpired(handle));
                }
                case UNKNOWN ->
                    call.fail(
                        FailureCode.OUTCOME_UNKNOWN,
                        "the outcome of fencing token %d is no longer recorded"
                            .formatted(handle.getFirstToken()));
              }
            });
  }

  private void answerDuplicate(Call call) {
    runtime.metrics.duplicateCommits.increment();
    call.respond(Response.newBuilder().setCommit(CommitResult.newBuilder().setDuplicate(true)));
  }
}
