package dev.tiller.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Deliveries;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A worker that subscribes to every shard with the same credit. */
final class TestWorker {
  private final TestCluster cluster;
  private final Subscribe.Builder request;
  private final Principal principal;
  private final Map<Integer, RecordingCall> subscriptionsByShard = new HashMap<>();
  private final List<Grant> newGrants = new ArrayList<>();

  TestWorker(TestCluster cluster, Subscribe.Builder request, Principal principal) {
    this.cluster = cluster;
    this.request = request;
    this.principal = principal;
    subscribeToShards();
  }

  static List<String> getBodies(List<Grant> grants) {
    return grants.stream()
        .flatMap(grant -> grant.getMessagesList().stream())
        .map(message -> message.getBody().toStringUtf8())
        .toList();
  }

  /** Returns the commit of a whole run. */
  static Commit.Builder createCommit(Grant grant, OutgoingMessage... outputs) {
    return Commit.newBuilder()
        .setLease(grant.getLease())
        .setMessageCount(grant.getMessagesCount())
        .addAllOutputs(List.of(outputs));
  }

  void reconnect(Grant... heldGrants) {
    request.setReconnecting(true).setSequence(request.getSequence() + 1).clearHeldTokens();
    Arrays.stream(heldGrants)
        .forEach(grant -> request.addHeldTokens(grant.getLease().getFirstToken()));
    subscribeToShards();
  }

  /** Returns the subscription on the shard with the start of the worker's first queue. */
  RecordingCall getSubscription() {
    return subscriptionsByShard.get(cluster.getShard(request.getQueueIds(0)).shardId);
  }

  Deliveries getLastDeliveries() {
    return Iterables.getLast(getSubscription().getDeliveries());
  }

  void updateSubscription(UpdateSubscription.Builder update) {
    for (TestShard shard : cluster.shards) {
      update.setWorkerId(request.getWorkerId()).setSequence(request.getSequence());
      cluster.submitRequest(shard.range.start(), PackedForms.packUpdate(update), principal);
    }
  }

  void addCredit(int credit) {
    updateSubscription(UpdateSubscription.newBuilder().setAddedCredit(credit));
  }

  /** Returns the grants that have arrived since the last call. */
  List<Grant> takeGrants() {
    List<Grant> grants = List.copyOf(newGrants);
    newGrants.clear();
    return grants;
  }

  Grant takeOnlyGrant() {
    assertThat(newGrants).hasSize(1);
    return takeGrants().get(0);
  }

  /** Commits grants and replaces their credit until none arrives, and returns their bodies. */
  List<String> drainMessages() {
    List<String> bodies = new ArrayList<>();
    while (!newGrants.isEmpty()) {
      List<Grant> grants = takeGrants();
      bodies.addAll(getBodies(grants));
      grants.forEach(grant -> assertThat(commit(grant).getFinalResponse().hasCommit()).isTrue());
      addCredit(grants.size());
    }
    return bodies;
  }

  RecordingCall commit(Grant grant, OutgoingMessage... outputs) {
    return commit(createCommit(grant, outputs));
  }

  RecordingCall commit(Commit.Builder commit) {
    return cluster.submitRequest(
        commit.getLease().getRouteKey(), PackedForms.packCommit(commit), principal);
  }

  RecordingCall nack(Grant grant) {
    return nack(grant, Nack.newBuilder().setError("handler failed"));
  }

  RecordingCall nack(Grant grant, Nack.Builder nack) {
    nack.setLease(grant.getLease());
    return cluster.submitRequest(
        nack.getLease().getRouteKey(), Request.newBuilder().setNack(nack), principal);
  }

  RecordingCall renew(Grant grant) {
    return renew(grant, Renew.newBuilder());
  }

  RecordingCall renew(Grant grant, Renew.Builder renew) {
    renew.setLease(grant.getLease());
    return cluster.submitRequest(
        renew.getLease().getRouteKey(), Request.newBuilder().setRenew(renew), principal);
  }

  private void subscribeToShards() {
    for (TestShard shard : cluster.shards) {
      RecordingCall call =
          new RecordingCall(
              Request.newBuilder().setSubscribe(request.setEndKey(shard.range.end())).build(),
              principal);
      call.setDeliveriesListener(deliveries -> newGrants.addAll(deliveries.getGrantsList()));
      subscriptionsByShard.put(shard.shardId, call);
      shard.service.onCall(call);
    }
    cluster.loop.runUntilIdle();
  }
}
