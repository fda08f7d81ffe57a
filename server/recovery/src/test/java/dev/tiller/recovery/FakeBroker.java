package dev.tiller.recovery;

import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.shard.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A broker's data in memory. */
final class FakeBroker implements BrokerData {
  final int id;
  final List<MetadataRecord> cache = new ArrayList<>();
  final Map<Integer, FakeReplica> replicas = new TreeMap<>();
  OptionalLong walEnd = OptionalLong.of(4096);

  FakeBroker(int id) {
    this.id = id;
  }

  FakeReplica addReplica(int shardId, KeyRange range) {
    FakeReplica replica = new FakeReplica(shardId, range);
    replicas.put(shardId, replica);
    return replica;
  }

  @Override
  public SavedMembership readMembership() {
    return SavedMembership.newBuilder().setBrokerId(id).addAllRecords(cache).build();
  }

  @Override
  public List<StoppedReplica> listReplicas() {
    return replicas.values().stream().map(FakeReplica::describeLog).toList();
  }

  @Override
  public OptionalLong findWalEnd() {
    return walEnd;
  }

  @Override
  public Content readContent(int shardId) {
    FakeReplica replica = replicas.get(shardId);
    return new Content(replica.splits, replica.lastMerge, replica::scanTable);
  }

  @Override
  public void releaseResources() {}

  @Override
  public String toString() {
    return "broker-" + id;
  }
}
