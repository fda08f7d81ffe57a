package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.createMessage;

import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.DiskReserve;
import java.util.ArrayList;
import java.util.List;

/** On full disks, each of two queues has the held outputs of one source before those of another. */
abstract class BlockedQueueFixture extends PreparedCommitFixture {
  /** The outputs of one source for one queue take over three times the allowance. */
  static final int COMMIT_COUNT = 100;

  BlockedQueueFixture() {}

  BlockedQueueFixture(TestCluster cluster) {
    super(cluster);
  }

  /** Lets each input queue's outputs reach only the output queue with the same index. */
  void decideCommits(
      List<Integer> inputQueueIds, List<Integer> outputQueueIds, List<String> crossingBodies) {
    List<Commit.Builder> commits = new ArrayList<>();
    for (int queueIndex = 0; queueIndex < inputQueueIds.size(); queueIndex++) {
      int queueId = inputQueueIds.get(queueIndex);
      cluster.catalog.putQueue(queueId, "input-" + queueId);
      List<OutgoingMessage> outputs = new ArrayList<>();
      outputs.add(createMessage(outputQueueIds.get(queueIndex), "o", "held"));
      for (String body : crossingBodies) {
        outputs.add(createMessage(outputQueueIds.get(1 - queueIndex), "o", body));
      }
      for (int index = 0; index < COMMIT_COUNT; index++) {
        commits.add(leaseInput(queueId, "k" + index, outputs.toArray(OutgoingMessage[]::new)));
      }
      acceptOnlySource(cluster.getShard(outputQueueIds.get(queueIndex)), cluster.getShard(queueId));
    }
    for (Commit.Builder commit : commits) {
      checkState(!worker.commit(commit).isEnded(), "a commit was refused");
    }
    cluster.loop.advanceMs(RETRY_TIME_MS);
    checkState(
        countOutboxRows() == (long) commits.size() * crossingBodies.size(),
        "a commit has no held output");
    for (TestShard shard : cluster.shards) {
      shard.store.setDiskReserve(DiskReserve.EXHAUSTED);
      shard.setReachable(true);
    }
  }

  private static void acceptOnlySource(TestShard shard, TestShard acceptedSource) {
    shard.transferInterceptor =
        call -> {
          if (getHeader(call).sourceStartKey() == acceptedSource.range.start()) {
            shard.service.onCall(call);
          } else {
            call.fail(FailureCode.UNAVAILABLE, "unreachable");
          }
        };
  }

  void setSpaceForBlockedOutputs(boolean hasSpace) {
    cluster.shards.forEach(shard -> shard.store.setSpaceForBlockedOutputs(hasSpace));
  }

  void consumeOutputs(List<Integer> queueIds, int durationMs) {
    List<TestWorker> consumers =
        queueIds.stream().map(queueId -> cluster.subscribeWorker(queueId, 10)).toList();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      cluster.loop.advanceMs(10);
      consumers.forEach(TestWorker::drainMessages);
    }
    consumers.forEach(consumer -> consumer.getSubscription().disconnect());
  }

  long countOutboxRows() {
    return cluster.shards.stream().mapToLong(shard -> shard.countRows(Tables.OUTBOX)).sum();
  }
}
