package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.QUEUE_A;
import static dev.tiller.protocol.wire.Request.BodyCase.NACK;
import static dev.tiller.protocol.wire.Request.BodyCase.SUBSCRIBE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.wire.Deliveries;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a receive uses the backlogs that shards report. */
class ReceiveBacklogTest {
  private static final ReceiveOptions ONE_MESSAGE = ReceiveOptions.DEFAULT.withMaxMessages(1);
  private static final Ticket TICKET = Ticket.newBuilder().setIssuerId(7).build();

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final LowLevelClient operations = cluster.client.getLowLevelClient();

  @Test
  void waitsForTheSlowGrantOfAReportedBacklog() {
    var received = operations.receive("a", ONE_MESSAGE);
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(subscription, 20);

    cluster.loop.advanceMs(1000);
    cluster.deliverGrants(subscription, 19, ScriptedCluster.createGrant(QUEUE_A, 5, "body"));
    cluster.acceptCall(subscription);

    assertThat(received.getNow(null)).hasSize(1);
  }

  @Test
  void returnsNothingAsSoonAsOthersHaveTakenTheBacklog() {
    var received = operations.receive("a", ONE_MESSAGE);
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(subscription, 1);
    cluster.deliverGrants(subscription, 0);
    cluster.acceptCall(subscription);

    assertThat(received.getNow(null)).isEmpty();
  }

  @Test
  void returnsNothingBeforeItsTimeoutIfTheShardWithholdsItsBacklog() {
    var received = operations.receive("a", ONE_MESSAGE);
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 1);

    cluster.loop.advanceMs(ScriptedCluster.REQUEST_TIMEOUT_MS - 1000);

    assertThat(received.getNow(null)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void givesItsCreditToTheShardWhoseBacklogWasOldest(int maxMessages) {
    splitQueue();
    ReceiveOptions options = ReceiveOptions.DEFAULT.withMaxMessages(maxMessages);
    for (int round = 0; round < 10; round++) {
      var received = operations.receive("a", options);
      Map<Integer, Call> subscriptions = cluster.takeCallsByShard(SUBSCRIBE);
      if (round > 0) {
        assertThat(subscriptions.get(3).getRequest().getSubscribe().getCredit())
            .isEqualTo(maxMessages);
      }
      reportBacklogs(subscriptions);
      received.cancel(false);
      cluster.loop.advanceMs(ScriptedCluster.REQUEST_TIMEOUT_MS - 1000);
      subscriptions.values().forEach(cluster::acceptCall);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void bypassesAShardThatHoldsAllCreditWithoutGranting(int maxMessages) {
    ReceiveOptions options = ReceiveOptions.DEFAULT.withMaxMessages(maxMessages);
    recordOldestBacklogOnShard3();
    var received = operations.receive("a", options);
    Map<Integer, Call> subscriptions = stallShard3();

    assertThat(takeAddedCredit(1)).isEqualTo(maxMessages);
    cluster.deliverGrants(subscriptions.get(1), 49, ScriptedCluster.createGrant(QUEUE_A, 5, "x"));
    reportBacklogs(subscriptions);
    cluster.loop.advanceMs(500);
    subscriptions.values().forEach(cluster::acceptCall);
    assertThat(received.getNow(null)).hasSize(1);

    operations.receive("a", options);
    assertThat(takeInitialCredit(1)).isEqualTo(maxMessages);
    cluster.loop.advanceMs(10_000);
    operations.receive("a", options);
    assertThat(takeInitialCredit(3)).as("after the backoff").isEqualTo(maxMessages);
  }

  @Test
  void returnsTheGrantOfABypassedShardThatExceedsMaxMessages() {
    recordOldestBacklogOnShard3();
    var received = operations.receive("a", ONE_MESSAGE);
    Map<Integer, Call> subscriptions = stallShard3();

    cluster.deliverGrants(subscriptions.get(1), 49, ScriptedCluster.createGrant(QUEUE_A, 5, "x"));
    cluster.deliverGrants(subscriptions.get(3), 49, ScriptedCluster.createGrant(QUEUE_A, 6, "y"));
    subscriptions.values().forEach(cluster::acceptCall);

    Call nack = cluster.takeCall(NACK);
    assertThat(nack.getRequest().getNack().getLease().getFirstToken()).isEqualTo(6);
    cluster.acceptCall(nack);
    assertThat(received.getNow(null)).hasSize(1);
  }

  @Test
  void learnsTheBacklogOfAShardWhoseTicketArrivesAfterTheCancellation() {
    splitQueue();
    receiveBeforeTicketOfShard3();

    Call probe = cluster.takeCall(SUBSCRIBE);
    assertThat(probe.getRequest().getTicket()).isEqualTo(TICKET);
    assertThat(probe.getRequest().getSubscribe().getCredit()).isZero();
    assertThat(takeCancellationCount()).isZero();
    reportBacklogs(Map.of(probe.getShardId(), probe));
    assertThat(takeCancellationCount()).isEqualTo(1);
    cluster.acceptCall(probe);

    operations.receive("a", ONE_MESSAGE);
    assertThat(takeInitialCredit(3)).isEqualTo(1);
  }

  @Test
  void probesAnUnresponsiveShardOnceAtATime() {
    splitQueue();
    receiveBeforeTicketOfShard3();
    cluster.takeCall(SUBSCRIBE);

    receiveBeforeTicketOfShard3();
    assertThat(cluster.takeCalls(SUBSCRIBE)).isEmpty();

    cluster.loop.advanceMs(ScriptedCluster.REQUEST_TIMEOUT_MS);
    assertThat(takeCancellationCount()).isEqualTo(1);
    receiveBeforeTicketOfShard3();
    assertThat(cluster.takeCalls(SUBSCRIBE)).hasSize(1);
  }

  @Test
  void revokesLostGrantsIfItsReconnectionIsCancelledBeforeTheTicket() {
    var received = operations.receive("a", ONE_MESSAGE);
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 20);
    cluster.resetConnections();
    Call reconnection = cluster.takeCall(SUBSCRIBE);
    received.cancel(false);
    cluster.loop.advanceMs(ScriptedCluster.REQUEST_TIMEOUT_MS);

    refuseWithTicket(reconnection);

    assertThat(cluster.takeCalls(SUBSCRIBE))
        .map(call -> call.getRequest().getSubscribe())
        .allMatch(request -> request.getCredit() == 0)
        .last()
        .matches(request -> request.getReconnecting());
  }

  @Test
  void cancelledReceiveRevokesAGrantWhoseReturnTimesOut() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT.withMaxMessages(2));
    verifyRevocationAfterFailedReturn(() -> received.cancel(false));
  }

  @Test
  void pausedWorkerRevokesAGrantWhoseReturnTimesOut() {
    Worker worker =
        cluster.client.newWorker("a").executor(Runnable::run).start((message, transaction) -> {});
    verifyRevocationAfterFailedReturn(() -> assertThat(worker.pause()).isNotDone());
  }

  private void verifyRevocationAfterFailedReturn(Runnable stopConsumer) {
    Call subscription = cluster.takeCall(SUBSCRIBE);
    stopConsumer.run();
    cluster.loop.runUntilIdle();
    cluster.deliverGrants(subscription, 0, ScriptedCluster.createGrant(QUEUE_A, 5, "x"));
    cluster.stopBroker();
    cluster.loop.advanceMs(2L * ScriptedCluster.SEND_TIMEOUT_MS);
    cluster.startBroker();
    cluster.loop.advanceMs(1000);

    assertThat(cluster.takeCalls(NACK)).isEmpty();
    var revocation = cluster.takeCall(SUBSCRIBE).getRequest().getSubscribe();
    assertThat(revocation.getReconnecting()).isTrue();
    assertThat(revocation.getHeldTokensList()).isEmpty();
  }

  @Test
  void revocationEndsAfterTheShardHasRefusedItFor60Seconds() {
    var received = operations.receive("a", ONE_MESSAGE);
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 20);
    received.cancel(false);
    cluster.resetConnections();

    for (int second = 0; second <= 60; second++) {
      refuseWithTicket(cluster.takeCall(SUBSCRIBE));
      cluster.refuseCall(cluster.takeCall(SUBSCRIBE), FailureCode.OVERLOADED);
      cluster.loop.advanceMs(1000);
    }

    assertThat(cluster.takeCalls(SUBSCRIBE)).isEmpty();
  }

  @Test
  void revocationTimeoutCountsOnlyTheAttemptsWithATicket() {
    var received = operations.receive("a", ONE_MESSAGE);
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 20);
    received.cancel(false);
    cluster.resetConnections();

    for (int round = 0; round < 60; round++) {
      cluster.refuseCall(cluster.takeCall(SUBSCRIBE), FailureCode.UNAVAILABLE);
      cluster.loop.advanceMs(1000);
      refuseWithTicket(cluster.takeCall(SUBSCRIBE));
      cluster.refuseCall(cluster.takeCall(SUBSCRIBE), FailureCode.OVERLOADED);
      cluster.loop.advanceMs(1000);
    }

    assertThat(cluster.takeCalls(SUBSCRIBE)).isEmpty();
  }

  @Test
  void returnsTheOldestBacklogAtARoundTripOf200Ms() {
    verifyDeliveryFromDistantShard(200);
  }

  @Test
  void returnsTheOldestBacklogAtARoundTripOf300Ms() {
    verifyDeliveryFromDistantShard(300);
  }

  @Test
  void returnsTheOldestBacklogOnceItHasMeasuredARoundTripOf700Ms() {
    assertThat(receiveWithDistantShard(700)).containsExactly("new", "old", "old");
  }

  private void verifyDeliveryFromDistantShard(int roundTripMs) {
    assertThat(receiveWithDistantShard(roundTripMs)).containsExactly("old", "old", "old");
  }

  /** Each shard grants if it has credit. Each receive starts after the stall backoff of 10 s. */
  private List<String> receiveWithDistantShard(int roundTripMs) {
    recordOldestBacklogOnShard3();
    List<String> bodies = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      var received = operations.receive("a", ONE_MESSAGE);
      Map<Integer, Call> subscriptions = cluster.takeCallsByShard(SUBSCRIBE);
      reportBacklogs(Map.of(1, subscriptions.get(1)));
      cluster.loop.advanceMs(roundTripMs);
      refuseWithTicket(subscriptions.get(3));
      subscriptions.put(3, cluster.takeCall(SUBSCRIBE));
      cluster.loop.advanceMs(roundTripMs);
      if (takeAddedCredit(1) > 0) {
        cluster.deliverGrants(
            subscriptions.get(1), 49, ScriptedCluster.createGrant(QUEUE_A, 10 + round, "new"));
      }
      if (subscriptions.get(3).getRequest().getSubscribe().getCredit() > 0) {
        cluster.deliverGrants(
            subscriptions.get(3), 49, ScriptedCluster.createGrant(QUEUE_A, 20 + round, "old"));
      }
      reportBacklogs(subscriptions);
      subscriptions.values().forEach(cluster::acceptCall);
      cluster.takeCalls(NACK).forEach(cluster::acceptCall);
      bodies.add(new String(received.getNow(null).get(0).body(), UTF_8));
      cluster.loop.advanceMs(11_000);
      cluster.takeCalls(RequestType.UPDATE_SUBSCRIPTION);
    }
    return bodies;
  }

  private void refuseWithTicket(Call subscription) {
    Response.Builder refusal = Response.newBuilder();
    refusal.getFailureBuilder().setCode(FailureCode.STALE_TICKET).setTicket(TICKET);
    cluster.answerCall(subscription, refusal);
  }

  /** Ends a receive with a grant of shard 1, before shard 3 refuses it with a ticket. */
  private void receiveBeforeTicketOfShard3() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT.withMaxMessages(2));
    Map<Integer, Call> subscriptions = cluster.takeCallsByShard(SUBSCRIBE);
    PackedForms.sendDeliveries(
        subscriptions.get(1),
        Deliveries.newBuilder()
            .setBacklog(50)
            .setBacklogAgeMs(1000)
            .addGrants(ScriptedCluster.createGrant(QUEUE_A, 5, "x")));
    cluster.loop.advanceMs(300);
    assertThat(takeCancellationCount()).isEqualTo(2);
    cluster.acceptCall(subscriptions.get(1));
    refuseWithTicket(subscriptions.get(3));
    assertThat(received.getNow(null)).hasSize(1);
  }

  private long takeCancellationCount() {
    return cluster.takeCalls(RequestType.UPDATE_SUBSCRIPTION).stream()
        .filter(call -> ((SubscriptionUpdate) call.getBody()).cancel())
        .count();
  }

  private void splitQueue() {
    cluster.splitAtKey(RouteKeys.getQueueStart(QUEUE_A) + (1L << 31));
    operations.receive("a", ReceiveOptions.DEFAULT);
    cluster.refuseCall(cluster.takeCall(SUBSCRIBE), FailureCode.WRONG_SHARD);
    cluster.loop.advanceMs(2L * ScriptedCluster.REQUEST_TIMEOUT_MS);
    cluster.takeCalls(SUBSCRIBE).forEach(cluster::acceptCall);
    cluster.takeCalls(RequestType.UPDATE_SUBSCRIPTION);
  }

  private void recordOldestBacklogOnShard3() {
    splitQueue();
    var received = operations.receive("a", ONE_MESSAGE);
    Map<Integer, Call> subscriptions = cluster.takeCallsByShard(SUBSCRIBE);
    reportBacklogs(subscriptions);
    received.cancel(false);
    cluster.loop.runUntilIdle();
    subscriptions.values().forEach(cluster::acceptCall);
    cluster.takeCalls(RequestType.UPDATE_SUBSCRIPTION);
  }

  /** Lets shard 3 keep the credit of the pending receive for 600 ms. */
  private Map<Integer, Call> stallShard3() {
    Map<Integer, Call> subscriptions = cluster.takeCallsByShard(SUBSCRIBE);
    reportBacklogs(subscriptions);
    cluster.loop.advanceMs(600);
    return subscriptions;
  }

  private void reportBacklogs(Map<Integer, Call> subscriptions) {
    subscriptions.forEach(
        (shardId, call) ->
            PackedForms.sendDeliveries(
                call,
                Deliveries.newBuilder()
                    .setBacklog(50)
                    .setBacklogAgeMs(shardId == 3 ? 60_000 : 1000)));
    cluster.loop.runUntilIdle();
  }

  private int takeInitialCredit(int shardId) {
    return cluster.takeCallsByShard(SUBSCRIBE).get(shardId).getRequest().getSubscribe().getCredit();
  }

  private int takeAddedCredit(int shardId) {
    return cluster.takeCalls(RequestType.UPDATE_SUBSCRIPTION).stream()
        .filter(call -> call.getShardId() == shardId)
        .mapToInt(call -> ((SubscriptionUpdate) call.getBody()).addedCredit())
        .sum();
  }
}
