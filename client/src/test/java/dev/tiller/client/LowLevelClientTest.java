package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.QUEUE_A;
import static dev.tiller.client.ScriptedCluster.createGrant;
import static dev.tiller.protocol.packed.RequestType.COMMIT;
import static dev.tiller.protocol.packed.RequestType.SEND;
import static dev.tiller.protocol.wire.Request.BodyCase.LOOKUP_QUEUE;
import static dev.tiller.protocol.wire.Request.BodyCase.NACK;
import static dev.tiller.protocol.wire.Request.BodyCase.READ_STATE;
import static dev.tiller.protocol.wire.Request.BodyCase.SUBSCRIBE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.DestinationSet;
import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LowLevelClientTest {
  private static final Grant GRANT = createGrant(QUEUE_A, 5, "body");

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final LowLevelClient operations = cluster.client.getLowLevelClient();

  @Test
  void leaseTextIsUrlSafeAndWorksInAnotherClient() {
    String lease = receiveLease();
    assertThat(lease).matches("[A-Za-z0-9][A-Za-z0-9_-]*");

    ScriptedCluster other = new ScriptedCluster();
    other.client.getLowLevelClient().commit(lease, StateChange.DELETE, List.of());

    Commit commit = PackedForms.unpackCommit(other.takeCall(COMMIT));
    assertThat(commit.getLease()).isEqualTo(GRANT.getLease());
    assertThat(commit.getDeleteState()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not a lease", "AQAA", "AgAAKAE", "AQAA____"})
  void refusesMalformedLease(String lease) {
    assertThat(cluster.getErrorCode(operations.renew(lease, Duration.ZERO)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void receiveWithoutWaitCollectsReportedBacklog() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT.withMaxMessages(5));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(subscription, 2);
    cluster.deliverGrants(subscription, 1, GRANT);
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 6, "second"));
    cluster.acceptCall(subscription);

    assertThat(received.getNow(null)).extracting(Delivery::fencingToken).containsExactly(5L, 6L);
  }

  @Test
  void receiveReturnsOnlyTheLiveLeaseOfAKeyThatWasGrantedTwice() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT.withMaxMessages(5));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    Grant.Builder secondGrant = GRANT.toBuilder().setAttempt(2);
    secondGrant.getLeaseBuilder().setFirstToken(6);

    cluster.deliverGrants(subscription, 1, GRANT);
    cluster.deliverGrants(subscription, 0, secondGrant.build());
    cluster.acceptCall(subscription);

    assertThat(received.getNow(null)).extracting(Delivery::attempt).containsExactly(2);
  }

  @Test
  void receiveDoesNotLingerUntilItsFirstLeaseExpires() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT.withMaxMessages(5));

    cluster.deliverGrants(
        cluster.takeCall(SUBSCRIBE), 1, GRANT.toBuilder().setLeaseMs(100).build());
    cluster.loop.advanceMs(25);

    assertThat(received.getNow(null)).hasSize(1);
  }

  @Test
  void receiveReturnsAnIsolatedGrantAloneOnceTheOthersAreReadyAgain() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT.withMaxMessages(2));
    Grant isolated = createGrant(QUEUE_A, 6, "last attempt").toBuilder().setIsolated(true).build();

    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 0, GRANT, isolated);
    Call nack = cluster.takeCall(NACK);
    assertThat(nack.getRequest().getNack().getUnattempted()).isTrue();
    assertThat(received).isNotDone();
    cluster.acceptCall(nack);

    assertThat(received.getNow(null)).extracting(Delivery::key).containsExactly("key-6");
  }

  @Test
  void receiveFailsInsteadOfReturningNothingWhenShardIsSilent() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT);
    cluster.loop.advanceMs(ScriptedCluster.REQUEST_TIMEOUT_MS);

    assertThat(cluster.getErrorCode(received)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void receiveStopsAtItsByteLimitAndReturnsTheExcessUnattempted() {
    var received = operations.receive("a", ReceiveOptions.DEFAULT.withMaxMessages(100));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    String body = "x".repeat(Limits.MAX_BODY_BYTES);

    for (int token = 1; token <= 7; token++) {
      cluster.deliverGrants(subscription, 50, createGrant(QUEUE_A, token, body));
    }
    List<Call> nacks = cluster.takeCalls(NACK);
    nacks.forEach(cluster::acceptCall);
    cluster.acceptCall(subscription);

    assertThat(nacks).hasSize(2).allMatch(nack -> nack.getRequest().getNack().getUnattempted());
    assertThat(received.getNow(null)).hasSize(5);
  }

  @Test
  void receiveReturnsAGrantThatItsBudgetRefuses() {
    ResponseBudget budget =
        new ResponseBudget() {
          @Override
          public void reserveResponse(long contentBytes, long objectCount) {
            if (contentBytes > 0) {
              throw new TillerException(ErrorCode.OVERLOADED, "no memory");
            }
          }

          @Override
          public boolean isFull() {
            return true;
          }
        };
    var received =
        ClientGroup.startWithBudget(budget, () -> operations.receive("a", ReceiveOptions.DEFAULT));

    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 0, GRANT);

    assertThat(cluster.takeCall(NACK).getRequest().getNack().getUnattempted()).isTrue();
    assertThat(cluster.getErrorCode(received)).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void receiveFromMissingQueueFails() {
    assertThat(cluster.getErrorCode(operations.receive("missing", ReceiveOptions.DEFAULT)))
        .isEqualTo(ErrorCode.QUEUE_NOT_FOUND);
  }

  @Test
  void operationAfterAQueueWasCreatedIgnoresAnEarlierLookupThatMissedIt() {
    cluster.manualLookups = true;
    operations.readState("new", "before");
    Call earlierLookup = cluster.takeCall(LOOKUP_QUEUE);
    cluster.manualLookups = false;
    cluster.queueIds.put("new", QUEUE_A + 1);

    var read = operations.readState("new", "after");
    cluster.loop.runUntilIdle();
    cluster.refuseCall(earlierLookup, FailureCode.QUEUE_NOT_FOUND);
    cluster.takeCalls(READ_STATE).forEach(cluster::acceptCall);

    assertThat(read).isCompleted();
  }

  @Test
  void refusesKeyThatWouldShareItsEncodingWithAnother() {
    assertThat(cluster.getErrorCode(operations.readState("a", "k" + Character.MIN_HIGH_SURROGATE)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void cancelledReceiveReturnsItsGrants() {
    var received =
        operations.receive("a", ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMinutes(1)));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    received.cancel(false);
    cluster.deliverGrants(subscription, 0, GRANT);

    assertThat(cluster.takeCall(NACK).getRequest().getNack().getUnattempted()).isTrue();
  }

  @Test
  void closeWaitsForTheReturnOfACancelledReceivesGrants() {
    var received =
        operations.receive("a", ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMinutes(1)));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    received.cancel(false);
    var closed = cluster.client.closeAsync(Duration.ofSeconds(30));
    cluster.deliverGrants(subscription, 0, GRANT);
    cluster.acceptCall(subscription);

    assertThat(closed).isNotDone();
    cluster.acceptCall(cluster.takeCall(NACK));
    assertThat(closed).isDone();
  }

  @Test
  void sendThatIsAlwaysRefusedHasNoAttemptInFlightAtItsTimeout() {
    var sent = operations.send("name", 1, 1, List.of(Message.of("a", "k", new byte[0])));
    while (!sent.isDone()) {
      List<Call> calls = cluster.takeCalls(SEND);
      cluster.loop.advanceMs(ScriptedCluster.REQUEST_TIMEOUT_MS / 25);
      calls.forEach(call -> cluster.refuseCall(call, FailureCode.OVERLOADED));
    }

    assertThat(cluster.getErrorCode(sent)).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void nackWaitsForTheResultOfItsMessagesEarlierCommit() {
    String lease = receiveLease();
    cluster.manualLookups = true;
    operations.commit(lease, StateChange.KEEP, List.of(Message.of("b", "k", new byte[0])));
    operations.nack(lease, null, "");

    cluster.refuseCall(cluster.takeCall(LOOKUP_QUEUE), FailureCode.QUEUE_NOT_FOUND);
    cluster.refuseCall(cluster.takeCall(COMMIT), FailureCode.OVERLOADED);
    cluster.skipBackoff();
    assertThat(cluster.takeCalls(NACK)).isEmpty();
    cluster.acceptCall(cluster.takeCall(COMMIT));

    assertThat(cluster.takeCalls(NACK)).hasSize(1);
  }

  @Test
  void commitAndNackDoNotOvertakeACommitOfTheirRunThatLooksUpItsOutputQueue() {
    List<String> leases = receiveLeases(createGrant(QUEUE_A, 5, "x", "y", "z"));
    cluster.manualLookups = true;

    operations.commit(leases.get(0), StateChange.KEEP, List.of(Message.of("b", "k", new byte[0])));
    operations.commit(leases.get(1), StateChange.KEEP, List.of());
    operations.nack(leases.get(2), null, "");

    assertThat(cluster.takeCalls(NACK)).isEmpty();
    cluster.refuseCall(cluster.takeCall(LOOKUP_QUEUE), FailureCode.QUEUE_NOT_FOUND);
    assertThat(cluster.takeCalls(COMMIT))
        .map(call -> PackedForms.unpackCommit(call).getFirstIndex())
        .containsExactly(0, 1);
    assertThat(cluster.takeCalls(NACK)).hasSize(1);
  }

  @Test
  void commitThatOvertookTheRetryOfItsPredecessorIsSentAgain() {
    List<String> leases = receiveLeases(createGrant(QUEUE_A, 5, "x", "y"));
    operations.commit(leases.get(0), StateChange.KEEP, List.of());
    var second = operations.commit(leases.get(1), StateChange.KEEP, List.of());
    List<Call> calls = cluster.takeCalls(COMMIT);

    cluster.refuseCall(calls.get(0), FailureCode.UNAVAILABLE);
    cluster.refuseCall(calls.get(1), FailureCode.SEQUENCE_GAP);
    cluster.skipBackoff();
    cluster.acceptCall(cluster.takeCall(COMMIT));
    cluster.acceptCall(cluster.takeCall(COMMIT));

    assertThat(second).isCompleted();
  }

  @Test
  void commitsWithoutRetryMemoryEndEarlyWithRetriableCodes() {
    List<String> leases = receiveLeases(createGrant(QUEUE_A, 5, "x", "y"));
    var first = commitWithoutRetryMemory(operations, leases.get(0));
    var second = commitWithoutRetryMemory(operations, leases.get(1));
    List<Call> calls = cluster.takeCalls(COMMIT);

    cluster.refuseCall(calls.get(0), FailureCode.OUTCOME_UNKNOWN);
    cluster.refuseCall(calls.get(1), FailureCode.SEQUENCE_GAP);
    for (int retryIndex = 0; retryIndex < 2; retryIndex++) {
      cluster.skipBackoff();
      cluster.refuseCall(cluster.takeCall(COMMIT), FailureCode.UNAVAILABLE);
    }

    assertThat(cluster.getErrorCode(first)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.getErrorCode(second)).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.skipBackoff();
    assertThat(cluster.takeCalls(COMMIT)).isEmpty();
  }

  @Test
  void successorOfACommitThatItsDestinationQuotaRefusesGetsARetriableCode() {
    List<String> leases = receiveLeases(createGrant(QUEUE_A, 5, "x", "y"));
    ExclusiveBudget budget = new ExclusiveBudget();
    budget.tryAcquireDestinations(new DestinationSet(DestinationSet.Kind.SHARDS, Set.of(2)));

    var first = commitWithOutputs(budget, leases.get(0), "c");
    assertThat(cluster.takeCalls(COMMIT)).isEmpty();
    var second = commitWithOutputs(budget, leases.get(1), "b");
    cluster.refuseCall(cluster.takeCall(COMMIT), FailureCode.SEQUENCE_GAP);

    assertThat(cluster.getErrorCode(first)).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(cluster.getErrorCode(second)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void commitHoldsTheQuotasOfItsShardsAndQueuesUntilItEnds() {
    ExclusiveBudget budget = new ExclusiveBudget();
    var committed = commitWithOutputs(budget, receiveLease(), "b", "c");
    Call call = cluster.takeCall(COMMIT);
    assertThat(budget.acquiredSets)
        .containsExactlyInAnyOrder(
            new DestinationSet(DestinationSet.Kind.SHARDS, Set.of(1, 2)),
            new DestinationSet(
                DestinationSet.Kind.QUEUES,
                Set.of(ScriptedCluster.QUEUE_B, ScriptedCluster.QUEUE_C)));

    cluster.acceptCall(call);

    assertThat(committed).isCompleted();
    assertThat(budget.acquiredSets).isEmpty();
  }

  @Test
  void refusalByADestinationQuotaRefreshesTheRouting() {
    String lease = receiveLease();
    ExclusiveBudget budget = new ExclusiveBudget();
    budget.tryAcquireDestinations(new DestinationSet(DestinationSet.Kind.SHARDS, Set.of(1)));
    cluster.splitAtQueue(ScriptedCluster.QUEUE_B);
    var refused = commitWithOutputs(budget, lease, "b");
    assertThat(cluster.takeCalls(COMMIT)).isEmpty();
    assertThat(cluster.getErrorCode(refused)).isEqualTo(ErrorCode.OVERLOADED);

    var repeated = commitWithOutputs(budget, lease, "b");
    cluster.acceptCall(cluster.takeCall(COMMIT));

    assertThat(repeated).isCompleted();
  }

  private CompletableFuture<CommitReceipt> commitWithOutputs(
      ResponseBudget budget, String lease, String... queues) {
    List<Message> outputs =
        Stream.of(queues).map(queue -> Message.of(queue, "k", new byte[1])).toList();
    return ClientGroup.startWithBudget(
        budget, () -> operations.commit(lease, StateChange.KEEP, outputs));
  }

  /** Has no retry memory, and admits one operation per destination set. */
  private static final class ExclusiveBudget extends RecordingBudget {
    @Override
    public boolean tryAcquireDestinations(DestinationSet destinations) {
      return !acquiredSets.contains(destinations) && super.tryAcquireDestinations(destinations);
    }
  }

  @Test
  void newClientNeedsNoRetryMemoryToWaitForItsRouting() {
    String lease = receiveLease();
    cluster.stopBroker();
    TillerClient newClient = ((DefaultClient) cluster.client).createSibling();
    var committed = commitWithoutRetryMemory(newClient.getLowLevelClient(), lease);
    cluster.loop.advanceMs(20);
    assertThat(committed).isNotDone();

    cluster.startBroker();
    cluster.loop.advanceMs(450);
    cluster.acceptCall(cluster.takeCall(COMMIT));

    assertThat(committed).isCompleted();
  }

  private static CompletableFuture<CommitReceipt> commitWithoutRetryMemory(
      LowLevelClient operations, String lease) {
    ResponseBudget budget = new ExclusiveBudget();
    return ClientGroup.startWithBudget(
        budget, () -> operations.commit(lease, StateChange.KEEP, List.of()));
  }

  @Test
  void expiredLeaseIsFinalEvenAfterUnansweredCommit() {
    var committed = operations.commit(receiveLease(), StateChange.KEEP, List.of());
    cluster.resetConnections();
    cluster.refuseCall(cluster.takeCall(COMMIT), FailureCode.LEASE_EXPIRED);

    assertThat(cluster.getErrorCode(committed)).isEqualTo(ErrorCode.LEASE_EXPIRED);
  }

  @Test
  void fencingAfterUnansweredSendIsOutcomeUnknown() {
    var sent = operations.send("name", 1, 1, List.of(Message.of("a", "k", new byte[0])));
    cluster.resetConnections();
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.FENCED_EPOCH);

    assertThat(cluster.getErrorCode(sent)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void clientCloseResolvesPendingAndLaterOperations() {
    var committed = operations.commit(receiveLease(), StateChange.KEEP, List.of());
    var read = operations.readState("a", "k");
    cluster.client.closeAsync(Duration.ofMillis(100));
    cluster.loop.advanceMs(100);

    assertThat(cluster.getErrorCode(committed)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.getErrorCode(read)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.getErrorCode(operations.readState("a", "k")))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private String receiveLease() {
    return receiveLeases(GRANT).get(0);
  }

  private List<String> receiveLeases(Grant grant) {
    var received = operations.receive("a", ReceiveOptions.DEFAULT);
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 0, grant);
    return received.getNow(null).stream().map(Delivery::lease).toList();
  }
}
