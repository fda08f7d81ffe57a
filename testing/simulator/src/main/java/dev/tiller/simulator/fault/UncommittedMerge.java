package dev.tiller.simulator.fault;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Request;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.KeyRange;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has a leader seal a merge that never commits, while another shard waits for its outbox. That
 * shard then asks the next leader for the last position that was reported complete. A leader that
 * has yet to assign it takes the query for evidence of a rollback, and stops its shard.
 */
final class UncommittedMerge {
  private static final int MAX_NAME_COUNT = 1000;
  private static final int STEP_MS = 20;
  private static final int ANSWER_DELAY_MS = 150;
  private static final int QUERY_INTERVAL_MS = 100;
  private static final int LEADER_DOWNTIME_MS = 3000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final MergeDisturber disturber;
  private final ClusterStatus.Shard absorber;
  private final SimulatedBroker leader;
  private @Nullable TransferView transfer;
  private long completedBelow;

  UncommittedMerge(
      SimulatedCluster cluster,
      MergeDisturber disturber,
      ClusterStatus.Shard absorber,
      SimulatedBroker leader) {
    this.cluster = cluster;
    this.disturber = disturber;
    this.absorber = absorber;
    this.leader = leader;
    scheduler = cluster.getScheduler();
  }

  /** Sends {@code absorption}, which the controller's own copies must not overtake. */
  void injectFault(RequestBody absorption) {
    // The first attempt only deletes the retired replicas.
    disturber.sendRequest(leader, absorber.shardId(), absorption, response -> {});
    scheduler.runForMs(STEP_MS);
    TransferView pendingTransfer = causeTransfer();
    if (pendingTransfer == null) {
      return;
    }
    scheduler.addCount("fault.uncommitted-merge", 1);
    List<SimulatedBroker> peers =
        cluster.listBrokers().stream().filter(broker -> broker != leader).toList();
    queryHold(leader, pendingTransfer.header().completedBelow());
    scheduler.runForMs(STEP_MS);
    for (SimulatedBroker peer : peers) {
      cluster.getNetwork().blockPath(leader.toString(), peer.toString(), LEADER_DOWNTIME_MS);
    }
    disturber.sendRequest(leader, absorber.shardId(), absorption, response -> {});
    scheduler.runForMs(2L * ANSWER_DELAY_MS);
    leader.crashProcess(false);
    long position = Math.max(0, completedBelow - 1);
    for (int elapsedMs = 0; elapsedMs < LEADER_DOWNTIME_MS; elapsedMs += QUERY_INTERVAL_MS) {
      peers.forEach(peer -> queryHold(peer, position));
      scheduler.runForMs(QUERY_INTERVAL_MS);
    }
    leader.startProcess();
  }

  /** Returns an unanswered transfer of the absorber, or null if it sends none. */
  @SuppressWarnings("FutureReturnValueIgnored") // The send may fail.
  private @Nullable TransferView causeTransfer() {
    KeyRange range = new KeyRange(absorber.startKey(), absorber.endKey());
    String name =
        IntStream.range(0, MAX_NAME_COUNT)
            .mapToObj(number -> "absorber-" + number)
            .filter(candidate -> range.contains(RouteKeys.ofProducerName(candidate)))
            .findFirst()
            .orElse(null);
    if (name == null) {
      return null;
    }
    LowLevelClient client = cluster.getOperatorClient().getLowLevelClient();
    ProducerSession session = cluster.awaitSuccess(() -> client.openProducer(name));
    cluster
        .getNetwork()
        .addRequestListener(
            sent -> {
              if (transfer == null
                  && sent.body() instanceof TransferView view
                  && view.header().sourceStartKey() == absorber.startKey()) {
                transfer = view;
                // The destination's answer arrives after the merge was sealed.
                cluster
                    .getNetwork()
                    .blockPath(sent.targetHost(), leader.toString(), ANSWER_DELAY_MS);
              }
            });
    Message message = Message.of(Catalog.SYSTEM_DEAD_LETTER_QUEUE, name, new byte[1]);
    client.send(session.id(), session.epoch(), session.nextSequence(), List.of(message));
    scheduler.runForMs(2L * STEP_MS);
    return transfer;
  }

  private void queryHold(SimulatedBroker broker, long position) {
    Request.Builder request = Request.newBuilder();
    request
        .getTransferBuilder()
        .getAwaitCompletionBuilder()
        .setSourceStartKey(absorber.startKey())
        .setPosition(position);
    disturber.sendRequest(
        broker,
        absorber.shardId(),
        ProtobufRequest.of(request),
        response ->
            completedBelow = Math.max(completedBelow, response.getTransfer().getCompletedBelow()));
  }
}
