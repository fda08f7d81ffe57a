package dev.tiller.recovery;

import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.replication.recovery.StoppedBroker;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.replication.recovery.StoppedRows;
import dev.tiller.replication.store.Records;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.OptionalLong;

/** The disk of a simulated broker that does not run. */
final class StoppedDisk implements BrokerData {
  private final SimulatedBroker owner;
  private final StoppedBroker broker;

  StoppedDisk(SimulatedBroker owner) {
    this.owner = owner;
    broker =
        new StoppedBroker(
            owner.getDisk().getStore().openSnapshot(), owner.getDisk().getFileSystem());
  }

  @Override
  public SavedMembership readMembership() {
    return Records.parseRecord(
        SavedMembership.parser(), broker.getLocalRecord(RecordKeys.MEMBERSHIP_RECORD_NAME));
  }

  @Override
  public List<StoppedReplica> listReplicas() {
    return broker.listReplicas();
  }

  @Override
  public OptionalLong findWalEnd() {
    return broker.findWalEnd();
  }

  @Override
  public Content readContent(int shardId) {
    StoppedRows rows = broker.readRows(shardId);
    return new Content(rows.getSplits(), rows.getLastMerge(), rows::scanTable);
  }

  @Override
  public void releaseResources() {}

  @Override
  public String toString() {
    return owner.toString();
  }
}
