package dev.tiller.queue.lease;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.ViewValidation;
import dev.tiller.protocol.wire.CommitResult;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.enqueue.KeyPins;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.outbox.OutboxMemory;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.topic.TopicExpander;
import dev.tiller.queue.topic.TopicExpander.Expansion;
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
  private final TopicExpander topics;
  private long commitCount;

  /** Creates a handler. */
  public CommitHandler(
      ShardRuntime runtime,
      KeyTable keys,
      LeaseTable leases,
      CommitWriter commitWriter,
      MessageWriter writer,
      Outbox outbox,
      GrowthLimiter growth,
      TopicExpander topics) {
    this.runtime = runtime;
    this.growth = growth;
    this.keys = keys;
    this.leases = leases;
    this.commitWriter = commitWriter;
    this.writer = writer;
    this.outbox = outbox;
    this.topics = topics;
    admission = new CommitAdmission(runtime, leases);
  }

  /** Handles a commit. */
  public void onCommit(Call call) {
    CommitView commit = call.getCommit();
    Failure failure = checkRequest(call.getPrincipal(), commit);

    if (failure != null) {
      runtime.failAfterCommit(call, failure);
      return;
    }
    Expansion expansion = topics.expandMessages(commit.outputs(), commit.lease().key().getLength());
    if (expansion != null) {
      commit = commit.withOutputs(expansion.getMessages());
    }
    KeyEntry entry = keys.acquireKey(commit.lease().routeKey(), commit.lease().key());
    if (canExecuteNow(entry, commit) && admission.tryAdmitCommit(entry, commit)) {
      executeCommit(call, entry, expansion);
      releaseAfterCommit(expansion);
      keys.releaseKey(entry);
    } else {
      enqueueCommit(call, entry, commit, expansion);
    }
  }

  private void releaseAfterCommit(@Nullable Expansion expansion) {
    if (expansion != null) {
      runtime.store.afterCommit(expansion::releaseMemory);
    }
  }

  private boolean canExecuteNow(KeyEntry entry, CommitView commit) {
    return entry.isLoaded()
        && runtime.batchGate.isOpen()
        && !entry.mayBecomePrepared()
        && !hasUnstoredEarlierOutputs(entry, commit)
        && writer.canStoreNow(commit.outputs());
  }

  /** An output of a later part of a run would reveal an earlier part that is still incomplete. */
  private boolean hasUnstoredEarlierOutputs(KeyEntry entry, CommitView commit) {
    return commit.firstIndex() > 0 && outbox.hasRecords(entry);
  }

  /** Executes a commit after its reads, its key's earlier requests and its admission. */
  private void enqueueCommit(
      Call call, KeyEntry entry, CommitView commit, @Nullable Expansion expansion) {
    DependentTask operation = new DependentTask(runtime.batchGate);
    keys.awaitKey(entry, operation);
    if (commit.firstIndex() > 0) {
      entry.appendWait(operation, outbox::runWhenStoredOrOverdue);
    } else if (entry.mayBecomePrepared()) {
      entry.appendWait(operation, outbox.getPrepares()::runWhenDecidedOrOverdue);
    }
    entry.appendOperation(operation);
    admission.admitCommit(
        entry,
        commit,
        () -> {
          KeyPins outputKeys = writer.pinKeys(commit.outputs(), operation);
          operation.start(
              () -> {
                if (!ShardRuntime.failIfRevoked(call)) {
                  executeCommit(call, entry, expansion);
                }
                releaseAfterCommit(expansion);
                outputKeys.releaseKeys();
                keys.releaseKey(entry);
              });
        });
  }

  private @Nullable Failure checkRequest(Principal principal, CommitView commit) {
    int tokenCount = commit.lease().tokenCount();
    Failure failure = leases.checkHandle(principal, commit.lease());
    if (failure == null) {
      failure = Validation.checkRange("first_index", commit.firstIndex(), 0, tokenCount - 1);
    }
    if (failure == null) {
      int maxCount = tokenCount - commit.firstIndex();
      failure = Validation.checkRange("message_count", commit.messageCount(), 1, maxCount);
    }
    return failure != null ? failure : ViewValidation.checkCommit(commit);
  }

  private void executeCommit(Call call, KeyEntry entry, @Nullable Expansion expansion) {
    CommitView commit = call.getCommit();
    if (entry.isPrepared()) {
      call.fail(LeaseHandler.UNDECIDED_COMMIT);
      return;
    }

    int endIndex = commit.firstIndex() + commit.messageCount();
    Lease lease = leases.findLiveLease(entry, commit.lease());
    if (lease == null) {
      LeaseView handle = commit.lease();
      runtime.store.afterCommit(() -> answerEndedLease(call, handle, entry.getRowKey(), endIndex));
      return;
    }
    if (endIndex <= lease.getCommittedCount()) {
      outbox.answerWhenCommittedAndStored(entry, call, () -> answerDuplicate(call));
      return;
    }
    if (isComputedFromReplacedState(entry, commit, lease)) {
      refuseStaleState(call, entry);
      return;
    }
    if (hasUnstoredEarlierOutputs(entry, commit)) {
      call.fail(FailureCode.UNAVAILABLE, "another shard has not stored the run's earlier outputs");
      return;
    }
    Failure failure = checkNewCommit(call.getPrincipal(), commit, lease, expansion);
    if (failure != null) {
      runtime.failAfterCommit(call, failure);
      return;
    }
    if (expansion != null && expansion.isMemoryFull()) {
      refuseOverload(call, entry, TopicExpander.MEMORY_FULL_DETAIL);
      return;
    }
    failure =
        growth.checkQuotas(entry, lease, commit, expansion == null ? null : expansion::listOutputs);
    if (failure != null) {
      leases.recordRefusedCommit(entry);
      runtime.failAfterCommit(call, failure);
      return;
    }
    if (expansion != null) {
      commit = commit.withOutputs(expansion.listOutputs());
    }
    if (growth.shouldRefuseCommit(entry, lease, commit)) {
      refuseOverload(call, entry, describeFullDisk(call.getPrincipal(), commit));
      return;
    }
    if (isOutboxFull(entry, commit)) {
      refuseOverload(call, entry, "too many earlier outputs wait for another shard to store them");
      return;
    }
    growth.recordCommit(entry, lease, commit);
    commitWriter.writeCommit(entry, commit);
    if (expansion != null) {
      expansion.recordOutputs();
    }
    runtime.flows.onOutputsStored(entry.queue.queueId, commit.outputs());
    outbox.answerWhenCommittedAndStored(entry, call, createReply(call));
  }

  private void refuseOverload(Call call, KeyEntry entry, String detail) {
    leases.recordRefusedCommit(entry);
    runtime.metrics.overloadedCommits.increment();
    runtime.commitRefusals.recordRefusal();
    runtime.failAfterCommit(call, Failures.create(FailureCode.OVERLOADED, detail));
  }

  private String describeFullDisk(Principal principal, CommitView commit) {
    for (MessageView output : commit.outputs()) {
      int queueId = outbox.findBlockingQueueId(output.routeKey());
      if (queueId != 0) {
        return "the disk is full: the commit's outputs would wait behind those for queue %s, whose shard has no space until its queues are consumed or purged"
            .formatted(runtime.describeQueue(principal, queueId));
      }
    }
    return "the disk is full: the commit's outputs or state would grow a queue further";
  }

  private boolean isOutboxFull(KeyEntry entry, CommitView commit) {
    OutboxMemory memory = outbox.getMemory();
    return memory.isNearlyFull()
        && commit.outputs().stream()
            .anyMatch(
                output ->
                    memory.isRefusingRecord(
                        entry.getRowKey(), output.routeKey(), commit.outputs().size()));
  }

  /** A lease of data format 1 reports a change after any commit, even in a queue without states. */
  private static boolean isComputedFromReplacedState(
      KeyEntry entry, CommitView commit, Lease lease) {
    return lease.isStateChanged()
        && entry.queue.getCounts().getHasStates()
        && !commit.chainedState()
        && commit.changesState()
        && commit.firstIndex() == lease.getCommittedCount();
  }

  /** Ends the lease, so that its messages are delivered again with the current state. */
  private void refuseStaleState(Call call, KeyEntry entry) {
    leases.revokeLease(entry);
    runtime.metrics.rejectedCommits.increment();
    runtime.failAfterCommit(
        call,
        Failures.create(
            FailureCode.LEASE_EXPIRED,
            "an earlier commit of the run may have replaced the state that this delivery carried, so"
                + " the message is delivered again with the current state; a worker that passes"
                + " the state from each message to the next sets chained_state"));
  }

  private @Nullable Failure checkNewCommit(
      Principal principal, CommitView commit, Lease lease, @Nullable Expansion expansion) {
    if (commit.firstIndex() != lease.getCommittedCount()) {
      return Failures.create(
          FailureCode.SEQUENCE_GAP,
          "first_index is %d but the run's first uncommitted message has index %d"
              .formatted(commit.firstIndex(), lease.getCommittedCount()));
    }
    return checkOutputQueues(principal, commit, expansion);
  }

  private @Nullable Failure checkOutputQueues(
      Principal principal, CommitView commit, @Nullable Expansion expansion) {
    Failure failure = expansion == null ? null : expansion.checkSize();
    for (int index = 0; failure == null && index < commit.outputs().size(); index++) {
      MessageView output = commit.outputs().get(index);
      failure = runtime.checkOptions(output);
      if (failure == null && !output.isTimer()) {
        int queueId = RouteKeys.getQueueId(output.routeKey());
        // A topic that was unknown at the expansion is refused as an unknown queue, and retried.
        failure =
            expansion != null && expansion.isTopic(index)
                ? runtime.checkSendAccess(principal, queueId)
                : runtime.checkAccess(principal, Principal.Right.SEND, queueId);
      }
    }
    return failure;
  }

  private Runnable createReply(Call call) {
    Runnable reply = () -> call.respond(Responses.COMMITTED);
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

  private void answerEndedLease(Call call, LeaseView handle, RowKey owner, int endIndex) {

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
                            .formatted(handle.firstToken()));
              }
            });
  }

  private void answerDuplicate(Call call) {
    runtime.metrics.duplicateCommits.increment();
    call.respond(Response.newBuilder().setCommit(CommitResult.newBuilder().setDuplicate(true)));
  }
}
