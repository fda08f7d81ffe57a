package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.replica.ReplicaStatus.AwaitedBroker;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** One Raft group reduced to its outcome: all replicas agree at once. */
final class FakeShard {
  final int shardId;
  final Set<Integer> holderIds = new TreeSet<>();
  final NavigableMap<RowKey, ByteString> rows = new TreeMap<>();
  KeyRange range;
  List<Integer> voterIds;
  List<Integer> targetVoterIds = List.of();
  List<Integer> inactiveLearnerIds = List.of();
  long membershipIndex = 1;
  long term;
  long cutNumber;
  long rangeVersion;
  boolean isRetired;
  boolean isEmpty = true;
  int leaderId;
  double operationsPerS;

  /** Multiplies the load for a short time. */
  double burstFactor = 1;

  boolean movedUrgently;
  List<AwaitedBroker> awaitedBrokers = List.of();
  long waitingSendCount;
  long storedBytes;
  private double operationCount;
  private long countedAtMs;

  FakeShard(int shardId, KeyRange range, List<Integer> voterIds) {
    this.shardId = shardId;
    this.range = range;
    this.voterIds = voterIds.stream().sorted().toList();
  }

  List<Integer> getLearnerIds() {
    return targetVoterIds.stream().filter(id -> !voterIds.contains(id)).toList();
  }

  /** Advances the counter by random arrivals, each of which counts as a send and a commit. */
  long countOperations(long nowMs, RandomGenerator random) {
    double expectedCount = burstFactor * operationsPerS * (nowMs - countedAtMs) / 1000;
    operationCount +=
        Math.max(0, expectedCount + random.nextGaussian() * Math.sqrt(2 * expectedCount));
    countedAtMs = nowMs;
    return (long) operationCount;
  }

  /** Answers a request of the controller. */
  Response.Builder handleRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    TransferRequest transfer = request.getTransfer();
    if (transfer.hasRetireShard()) {
      if (isEmpty && transfer.getRetireShard().getEndKey() == range.end()) {
        isRetired |= transfer.getRetireShard().getRangeVersion() != 0;
        response.getTransferBuilder().setFinalRow(ByteString.EMPTY);
      }
    } else if (isRetired) {
      return Failures.createResponse(FailureCode.WRONG_SHARD, "the shard is retired");
    } else if (!transfer.hasAbsorbShards()) {
      cutNumber = Math.max(cutNumber, request.getLogCatalogVersion().getCutNumber());
      response.getCatalogVersionLoggedBuilder().setEndKey(range.end());
    } else if (transfer.getAbsorbShards().getRangeVersion() > rangeVersion) {
      assertThat(transfer.getAbsorbShards().getOldEndKey()).isEqualTo(range.end());
      rangeVersion = transfer.getAbsorbShards().getRangeVersion();
      range = new KeyRange(range.start(), transfer.getAbsorbShards().getNewEndKey());
    }
    return response;
  }
}
