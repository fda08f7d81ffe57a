package dev.tiller.controller;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.CatalogVersionLogged;
import dev.tiller.protocol.wire.LogCatalogVersion;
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

  CatalogVersionLogged.Builder logCatalogVersion(LogCatalogVersion request) {
    cutNumber = Math.max(cutNumber, request.getCutNumber());
    return CatalogVersionLogged.newBuilder().setEndKey(range.end());
  }
}
