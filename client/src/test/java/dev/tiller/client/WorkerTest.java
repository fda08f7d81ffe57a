package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.LEASE_MS;
import static dev.tiller.client.ScriptedCluster.QUEUE_A;
import static dev.tiller.client.ScriptedCluster.QUEUE_B;
import static dev.tiller.client.ScriptedCluster.createGrant;
import static dev.tiller.protocol.packed.RequestType.COMMIT;
import static dev.tiller.protocol.packed.RequestType.UPDATE_SUBSCRIPTION;
import static dev.tiller.protocol.wire.Request.BodyCase.NACK;
import static dev.tiller.protocol.wire.Request.BodyCase.RENEW;
import static dev.tiller.protocol.wire.Request.BodyCase.SUBSCRIBE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.internal.ClientSettings;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.RenewResult;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final List<String> outcomes = new ArrayList<>();
  private final List<Throwable> errors = new ArrayList<>();
  private final List<CompletableFuture<Void>> startedHandlers = new ArrayList<>();

  @Test
  void commitsRunInOneStepWithStatePassedAlong() {
    configureWorker("a").start(WorkerTest::appendBodyToState);
    deliverRun("x", "y", "z");

    Call call = cluster.takeCall(COMMIT);
    Commit commit = PackedForms.unpackCommit(call);
    assertThat(commit.getMessageCount()).isEqualTo(3);
    assertThat(commit.getState().toStringUtf8()).isEqualTo("xyz");
    assertThat(ScriptedCluster.getBodies(commit.getOutputsList())).containsExactly("x", "y", "z");
    cluster.acceptCall(call);
    assertThat(outcomes).containsExactly("x:committed", "y:committed", "z:committed");
  }

  @Test
  void interruptStatusOfAHandlerDoesNotReachTheNextMessage() {
    List<Boolean> statuses = new ArrayList<>();
    configureWorker("a")
        .start(
            (message, transaction) -> {
              statuses.add(Thread.currentThread().isInterrupted());
              Thread.currentThread().interrupt();
            });

    deliverRun("x", "y");
    statuses.add(Thread.interrupted());

    assertThat(statuses).containsExactly(false, false, false);
  }

  @Test
  void handlerFailureCommitsPrefixAndNacksWithoutRunningSuccessors() {
    configureWorker("a").start(WorkerTest::appendBodyToState);
    deliverRun("x", "throw", "z");

    Call commit = cluster.takeCall(COMMIT);
    assertThat(PackedForms.unpackCommit(commit).getState().toStringUtf8()).isEqualTo("x");
    cluster.acceptCall(commit);

    Nack nack = takeNack();
    assertThat(nack.getIndex()).isEqualTo(1);
    assertThat(nack.getUnattempted()).isFalse();
    assertThat(nack.getError()).contains("scripted handler failure");
    assertThat(outcomes).containsExactly("x:committed");
    assertThat(errors).singleElement().isInstanceOf(IOException.class);
  }

  @Test
  void unknownOutputQueueCountsOnlyAgainstItsOwnMessage() {
    configureWorker("a")
        .start((message, transaction) -> transaction.send(getText(message), "k", new byte[0]));
    deliverRun("b", "missing", "c");
    cluster.acceptCall(cluster.takeCall(COMMIT));

    assertThat(takeNack().getIndex()).isEqualTo(1);
    assertThat(outcomes)
        .containsExactly("b:committed", "missing:QUEUE_NOT_FOUND", "c:LEASE_EXPIRED");
  }

  @Test
  void outputFollowsARecreatedQueueWithoutTheController() {
    configureWorker("a").start((message, transaction) -> transaction.send("b", null, new byte[0]));
    deliverRun("x");
    Call stale = cluster.takeCall(COMMIT);
    cluster.queueIds.put("b", 11);
    cluster.controllerDown = true;

    cluster.refuseCall(stale, FailureCode.QUEUE_NOT_FOUND);

    long routeKey = PackedForms.unpackCommit(cluster.takeCall(COMMIT)).getOutputs(0).getRouteKey();
    assertThat(RouteKeys.getQueueId(routeKey)).isEqualTo(11);
  }

  @Test
  void dividesRunThatExceedsOutputLimit() {
    configureWorker("a")
        .start(
            (message, transaction) ->
                IntStream.range(0, Limits.MAX_OUTPUTS_PER_COMMIT / 2)
                    .forEach(index -> transaction.send("b", null, new byte[0])));
    deliverRun("x", "y", "z");

    Call first = cluster.takeCall(COMMIT);
    assertThat(PackedForms.unpackCommit(first).getMessageCount()).isEqualTo(2);
    cluster.acceptCall(first);
    assertThat(PackedForms.unpackCommit(cluster.takeCall(COMMIT)).getFirstIndex()).isEqualTo(2);
  }

  @Test
  void slowMessageDoesNotDelayCommitOfItsPredecessors() {
    startManualWorker(configureWorker("a"));
    deliverRun("fast", "slow", "unstarted");
    startedHandlers.get(0).complete(null);
    cluster.loop.advanceMs(LEASE_MS / 10);
    cluster.acceptCall(cluster.takeCall(COMMIT));
    assertThat(outcomes).containsExactly("fast:committed");

    startedHandlers.get(1).complete(null);
    cluster.acceptCall(cluster.takeCall(COMMIT));
    Nack nack = takeNack();
    assertThat(nack.getIndex()).isEqualTo(2);
    assertThat(nack.getUnattempted()).isTrue();
  }

  @Test
  void freesSlotOnSubmitUntilPendingCommitLimit() {
    configureWorker("a").maxPendingCommits(1).start((message, transaction) -> {});
    Call subscription = deliverRun("x");
    Call firstCommit = cluster.takeCall(COMMIT);
    UpdateSubscription update = PackedForms.unpackUpdate(cluster.takeCall(UPDATE_SUBSCRIPTION));
    assertThat(update.getAddedCredit()).isEqualTo(1);
    assertThat(update.getMaxRunLength()).isEqualTo(256);

    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 2, "y"));
    assertThat(cluster.takeCalls(UPDATE_SUBSCRIPTION)).isEmpty();
    cluster.acceptCall(firstCommit);
    assertThat(cluster.takeCalls(UPDATE_SUBSCRIPTION)).hasSize(1);
  }

  @Test
  void largeCommitsWaitForTheWindowAndReturnAllTheirSlots() {
    deliverRunsWithLargeOutputs(8);
    List<Call> commits = cluster.takeCalls(COMMIT);
    int earlyCredit = takeAddedCredit();

    assertThat(commits).hasSize(4);
    assertThat(earlyCredit).isEqualTo(5);
    for (; !commits.isEmpty(); commits = cluster.takeCalls(COMMIT)) {
      commits.forEach(cluster::acceptCall);
    }
    assertThat(outcomes).hasSize(8).containsOnly("x:committed");
    assertThat(earlyCredit + takeAddedCredit()).isEqualTo(8);
  }

  @Test
  void workerWithLargeCommitsLeasesLittleOfABacklog() {
    configureWorker("a")
        .concurrency(500)
        .start((message, transaction) -> transaction.send("b", null, new byte[1 << 20]));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    int grantCount = 0;
    int commitCount = 0;

    for (int credit = subscription.getRequest().getSubscribe().getCredit();
        commitCount < 200;
        credit = takeAddedCredit()) {
      for (; credit > 0; credit--) {
        cluster.deliverGrants(subscription, 1000, createGrant(QUEUE_A, ++grantCount, "x"));
      }
      assertThat(grantCount - commitCount).isBetween(1, 50);
      cluster.loop.advanceMs(100);
      List<Call> commits = cluster.takeCalls(COMMIT);
      commits.forEach(cluster::acceptCall);
      commitCount += commits.size();
    }
  }

  @Test
  void largeCommitsThatNeverFillTheWindowAddNoCredit() {
    configureWorker("a")
        .concurrency(500)
        .start((message, transaction) -> transaction.send("b", null, new byte[1 << 20]));
    Call subscription = cluster.takeCall(SUBSCRIBE);

    for (int count = 1; count <= 100; count++) {
      cluster.deliverGrants(subscription, 1000, createGrant(QUEUE_A, count, "x"));
      cluster.loop.advanceMs(30);
      cluster.takeCalls(COMMIT).forEach(cluster::acceptCall);
    }

    assertThat(takeAddedCredit()).isLessThanOrEqualTo(100);
  }

  @Test
  void slowHandlersReachTheFullConcurrency() {
    startManualWorker(configureWorker("a").concurrency(500));
    Call subscription = cluster.takeCall(SUBSCRIBE);

    for (int credit = subscription.getRequest().getSubscribe().getCredit();
        credit > 0;
        credit = takeAddedCredit()) {
      for (; credit > 0; credit--) {
        cluster.deliverGrants(
            subscription, 1000, createGrant(QUEUE_A, startedHandlers.size() + 1, "x"));
      }
      cluster.loop.advanceMs(100);
    }

    assertThat(startedHandlers).hasSize(500);
  }

  @Test
  void slotsReturnWhenUnansweredCommitsLeaveTheWindow() {
    deliverRunsWithLargeOutputs(8);

    // Each commit leaves the window after 500 ms, and 8 is within maxPendingCommits.
    cluster.loop.advanceMs(4000);

    assertThat(cluster.takeCalls(COMMIT)).hasSize(8);
    assertThat(takeAddedCredit()).isEqualTo(8);
  }

  @Test
  void closedWorkerDoesNotSendItsWaitingCommits() {
    Worker worker = deliverRunsWithLargeOutputs(8);
    List<Call> commits = cluster.takeCalls(COMMIT);

    var closed = worker.closeAsync(Duration.ofMillis(10));
    cluster.loop.advanceMs(10);
    commits.forEach(cluster::acceptCall);

    assertThat(closed).isCompleted();
    assertThat(cluster.takeCalls(COMMIT)).isEmpty();
  }

  @Test
  void refusalOfRetriedCommitIsOutcomeUnknown() {
    configureWorker("a").start((message, transaction) -> {});
    deliverRun("x");
    Commit original = PackedForms.unpackCommit(cluster.takeCall(COMMIT));
    cluster.resetConnections();

    Call retry = cluster.takeCall(COMMIT);
    assertThat(PackedForms.unpackCommit(retry)).isEqualTo(original);
    cluster.refuseCall(retry, FailureCode.PERMISSION_DENIED);
    assertThat(outcomes).containsExactly("x:OUTCOME_UNKNOWN");
  }

  @Test
  void expiredWorkNeverStarts() {
    List<Runnable> queuedTasks = new ArrayList<>();
    startManualWorker(configureWorker("a").autoRenew(false).executor(queuedTasks::add));
    deliverRun("x");
    cluster.loop.advanceMs(LEASE_MS);
    queuedTasks.forEach(Runnable::run);

    assertThat(startedHandlers).isEmpty();
    assertThat(cluster.takeCalls(RENEW)).isEmpty();
    assertThat(takeNack().getUnattempted()).isTrue();
  }

  @Test
  void nackCarriesItsDelayAndDiscardsEffects() {
    configureWorker("a")
        .start(
            (message, transaction) -> {
              appendBodyToState(message, transaction);
              transaction.nack(Duration.ofSeconds(2));
            });
    deliverRun("x");

    assertThat(takeNack().getDelayMs()).isEqualTo(2000);
    assertThat(cluster.takeCalls(COMMIT)).isEmpty();
  }

  @Test
  void abandonFreesSlotAndSendsNothingElse() {
    configureWorker("a").start((message, transaction) -> transaction.abandon());
    deliverRun("x");
    cluster.loop.advanceMs(LEASE_MS);

    assertThat(cluster.takeCalls(UPDATE_SUBSCRIPTION)).hasSize(1);
    assertThat(Stream.of(COMMIT, NACK, RENEW).map(cluster::takeCalls)).allMatch(List::isEmpty);
  }

  @Test
  void resubscribesToBothHalvesOfSplitWithTheirHeldTokens() {
    startManualWorker(configureWorker("a", "b").concurrency(4));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(
        subscription, 0, createGrant(QUEUE_A, 7, "x"), createGrant(QUEUE_B, 8, "y"));
    cluster.splitAtQueue(QUEUE_B);
    cluster.refuseCall(subscription, FailureCode.WRONG_SHARD);
    cluster.skipBackoff();

    Map<Integer, Call> calls = cluster.takeCallsByShard(SUBSCRIBE);
    Subscribe left = calls.get(1).getRequest().getSubscribe();
    Subscribe right = calls.get(3).getRequest().getSubscribe();
    assertThat(left.getQueueIdsList()).containsExactly(QUEUE_A);
    assertThat(left.getHeldTokensList()).containsExactly(7L);
    assertThat(right.getHeldTokensList()).containsExactly(8L);
    assertThat(List.of(left, right)).allMatch(Subscribe::getReconnecting);
    assertThat(left.getCredit() + right.getCredit()).isEqualTo(2);
  }

  @Test
  void newShardIsNotSubscribedWhileItsParentCanStillDeliver() {
    startManualWorker(configureWorker("a", "b").concurrency(4));
    Call parent = cluster.takeCall(SUBSCRIBE);
    cluster.splitAtQueue(QUEUE_B);
    cluster.loop.advanceMs(60_000);
    assertThat(cluster.takeCalls(SUBSCRIBE)).isEmpty();

    cluster.deliverGrants(parent, 0, createGrant(QUEUE_B, 8, "granted before the split"));
    cluster.refuseCall(parent, FailureCode.WRONG_SHARD);
    cluster.skipBackoff();

    assertThat(
            cluster
                .takeCallsByShard(SUBSCRIBE)
                .get(3)
                .getRequest()
                .getSubscribe()
                .getHeldTokensList())
        .containsExactly(8L);
  }

  @Test
  void singleCreditFollowsBacklogHint() {
    startManualWorker(configureWorker("a", "c"));
    List<Call> calls = new ArrayList<>(cluster.takeCalls(SUBSCRIBE));
    calls.sort(Comparator.comparingInt(call -> call.getRequest().getSubscribe().getCredit()));
    cluster.loop.advanceMs(60_000);
    assertThat(cluster.takeCalls(UPDATE_SUBSCRIPTION)).isEmpty();

    cluster.deliverGrants(calls.get(0), 1);
    assertThat(PackedForms.unpackUpdate(cluster.takeCall(UPDATE_SUBSCRIPTION)).getRecalledCredit())
        .isEqualTo(1);
    cluster.returnCredit(calls.get(1), 1);

    Call update = cluster.takeCall(UPDATE_SUBSCRIPTION);
    assertThat(update.getShardId()).isEqualTo(calls.get(0).getShardId());
    assertThat(PackedForms.unpackUpdate(update).getAddedCredit()).isEqualTo(1);
  }

  @Test
  void subscribesOnceMissingQueueIsCreated() {
    startManualWorker(configureWorker("later"));
    assertThat(cluster.takeCalls(SUBSCRIBE)).isEmpty();
    cluster.loop.advanceMs(3L * ClientSettings.Tuning.DEFAULT.errorRetryMs());
    assertThat(errors).singleElement().asString().contains("QUEUE_NOT_FOUND");

    cluster.queueIds.put("later", 11);
    cluster.loop.advanceMs(ClientSettings.Tuning.DEFAULT.errorRetryMs());
    assertThat(cluster.takeCall(SUBSCRIBE).getRequest().getSubscribe().getQueueIdsList())
        .containsExactly(11);
  }

  @Test
  void closeStopsFetchingButKeepsRenewingUntilCommit() {
    Worker worker = startManualWorker(configureWorker("a").concurrency(2));
    Call subscription = deliverRun("running");
    var closed = worker.closeAsync(Duration.ofSeconds(30));
    assertThat(PackedForms.unpackUpdate(cluster.takeCall(UPDATE_SUBSCRIPTION)).getCancel())
        .isTrue();
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 2, "late"));
    cluster.acceptCall(subscription);
    assertThat(takeNack().getUnattempted()).isTrue();

    for (int count = 0; count < 15; count++) {
      cluster.loop.advanceMs(LEASE_MS / 3);
      cluster.answerCall(
          cluster.takeCall(RENEW),
          Response.newBuilder().setRenew(RenewResult.newBuilder().setRemainingMs(LEASE_MS)));
    }
    startedHandlers.forEach(handler -> handler.complete(null));
    Call commit = cluster.takeCall(COMMIT);
    assertThat(closed).isNotDone();
    cluster.acceptCall(commit);

    assertThat(outcomes).containsExactly("running:committed");
    assertThat(closed).isCompleted();
  }

  @Test
  void closeWithoutBrokersMeetsItsTimeout() {
    Worker worker = configureWorker("a").start((message, transaction) -> {});
    deliverRun("x");
    cluster.stopBroker();
    var closed = worker.closeAsync(Duration.ofSeconds(2));
    cluster.loop.advanceMs(2000);

    assertThat(closed).isCompleted();
    assertThat(outcomes).containsExactly("x:OUTCOME_UNKNOWN");
  }

  @Test
  void isolatedRunStartsAloneAfterARenewalAndPausesOthersForALimitedTime() {
    startManualWorker(configureWorker("a").concurrency(4).autoRenew(false));
    Call subscription = deliverRun("running");
    cluster.deliverGrants(
        subscription,
        0,
        createLongGrant(2, true),
        createLongGrant(3, true),
        createLongGrant(4, false));
    assertThat(cluster.takeCalls(RENEW)).isEmpty();

    startedHandlers.get(0).complete(null);
    cluster.acceptCall(cluster.takeCall(COMMIT));
    Call confirmation = cluster.takeCall(RENEW);
    assertThat(startedHandlers).hasSize(1);
    cluster.answerCall(
        confirmation,
        Response.newBuilder().setRenew(RenewResult.newBuilder().setRemainingMs(30_000)));
    assertThat(startedHandlers).hasSize(2);

    cluster.loop.advanceMs(15_000);
    assertThat(startedHandlers).hasSize(3);
    Nack nack = takeNack();
    assertThat(nack.getLease().getFirstToken()).isEqualTo(3);
    assertThat(nack.getUnattempted()).isTrue();
  }

  @Test
  void isolatedHandlerThatOutlivesItsLeaseDoesNotBlockTheNextIsolatedRun() {
    startManualWorker(configureWorker("a").concurrency(4).autoRenew(false));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(subscription, 0, createLongGrant(2, true));
    cluster.answerCall(
        cluster.takeCall(RENEW),
        Response.newBuilder().setRenew(RenewResult.newBuilder().setRemainingMs(30_000)));
    cluster.loop.advanceMs(30_000);

    cluster.deliverGrants(subscription, 0, createLongGrant(3, true));
    cluster.loop.advanceMs(5000);

    assertThat(cluster.takeCall(RENEW).getRequest().getRenew().getLease().getFirstToken())
        .isEqualTo(3);
  }

  private static Grant createLongGrant(long token, boolean isolated) {
    return createGrant(QUEUE_A, token, "x").toBuilder()
        .setLeaseMs(30_000)
        .setIsolated(isolated)
        .build();
  }

  private WorkerBuilder configureWorker(String... queues) {
    return cluster
        .client
        .newWorker(queues)
        .onError(errors::add)
        .onCommit(
            (message, failure) ->
                outcomes.add(
                    getText(message) + ":" + (failure == null ? "committed" : failure.getCode())));
  }

  private Worker startManualWorker(WorkerBuilder builder) {
    return builder.startAsync(
        (message, transaction) -> {
          CompletableFuture<Void> handler = new CompletableFuture<>();
          startedHandlers.add(handler);
          return handler;
        });
  }

  private Call deliverRun(String... bodies) {
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 1, bodies));
    return subscription;
  }

  private Worker deliverRunsWithLargeOutputs(int runCount) {
    Worker worker =
        configureWorker("a")
            .concurrency(runCount)
            .start((message, transaction) -> transaction.send("b", null, new byte[1 << 20]));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    for (int token = 1; token <= runCount; token++) {
      cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, token, "x"));
    }
    return worker;
  }

  private int takeAddedCredit() {
    return cluster.takeCalls(UPDATE_SUBSCRIPTION).stream()
        .mapToInt(call -> PackedForms.unpackUpdate(call).getAddedCredit())
        .sum();
  }

  private Nack takeNack() {
    Call call = cluster.takeCall(NACK);
    cluster.acceptCall(call);
    return call.getRequest().getNack();
  }

  private static void appendBodyToState(ReceivedMessage message, Transaction transaction)
      throws IOException {
    byte[] state = transaction.getState();
    String previous = state == null ? "" : new String(state, UTF_8);
    transaction.setState((previous + getText(message)).getBytes(UTF_8));
    transaction.send("c", message.key(), message.body());
    if (getText(message).equals("throw")) {
      throw new IOException("scripted handler failure");
    }
  }

  private static String getText(ReceivedMessage message) {
    return new String(message.body(), UTF_8);
  }
}
