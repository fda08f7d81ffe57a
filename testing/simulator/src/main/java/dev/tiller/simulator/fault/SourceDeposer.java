package dev.tiller.simulator.fault;

import dev.tiller.broker.Broker;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.List;

/**
 * Changes a shard's leader while one of its transfers or watermark queries is in flight. Faults at
 * random times rarely find a prepared commit.
 */
final class SourceDeposer {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final double probability;

  SourceDeposer(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    probability = scheduler.drawValue(0, 0, 5, 30) / 100.0;
  }

  /** May depose the sender of {@code request}, and returns the delay of its connection in ms. */
  int onTransferSent(RequestBody body) {
    TransferRequest request = ProtobufRequest.unwrapRequest(body).getTransfer();
    if (!(body instanceof TransferView || request.hasQueryWatermark())
        || !scheduler.drawChance(probability)) {
      return 0;
    }
    long startKey =
        body instanceof TransferView transfer
            ? transfer.header().sourceStartKey()
            : request.getQueryWatermark().getSourceStartKey();
    scheduler.addCount("fault.deposed-source", 1);
    scheduler.scheduleAfterMs(0, () -> deposeLeader(startKey));
    return scheduler.drawValue(0, 30, 100, 400);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The attempt may fail.
  private void deposeLeader(long startKey) {
    for (SimulatedBroker machine : cluster.listBrokers()) {
      Broker broker = machine.findBroker();
      if (broker != null && broker.getReplicaHost().isReady()) {
        ReplicaManager manager = broker.getReplicaHost().getReplicaManager();
        manager
            .listReplicas()
            .thenAccept(replicas -> transferLeadership(manager, replicas, startKey));
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A follower refuses.
  private void transferLeadership(
      ReplicaManager manager, List<ReplicaStatus> replicas, long startKey) {
    for (ReplicaStatus replica : replicas) {
      KeyRange range = replica.range();
      if (range != null
          && range.contains(startKey)
          && replica.role() == ReplicaStatus.Role.LEADER) {
        manager.transferLeadership(
            replica.shardId(), scheduler.drawElement(replica.membership().voterIds()));
      }
    }
  }
}
