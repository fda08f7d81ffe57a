package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.LEASE_MS;
import static dev.tiller.client.ScriptedCluster.QUEUE_A;
import static dev.tiller.client.ScriptedCluster.QUEUE_B;
import static dev.tiller.client.ScriptedCluster.REQUEST_TIMEOUT_MS;
import static dev.tiller.client.ScriptedCluster.SEND_TIMEOUT_MS;
import static dev.tiller.client.ScriptedCluster.createGrant;
import static dev.tiller.protocol.packed.RequestType.COMMIT;
import static dev.tiller.protocol.wire.Request.BodyCase.LOOKUP_QUEUE;
import static dev.tiller.protocol.wire.Request.BodyCase.NACK;
import static dev.tiller.protocol.wire.Request.BodyCase.RENEW;
import static dev.tiller.protocol.wire.Request.BodyCase.SUBSCRIBE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.RenewResult;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker whose executor, handler, broker or own process misbehaves. */
class WorkerFaultTest {
  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("not yet initialized");
    }
  }

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final List<Throwable> errors = new ArrayList<>();
  private final List<Runnable> queuedTasks = new ArrayList<>();
  private final List<ReceivedMessage> handled = new ArrayList<>();
  private final WorkerBuilder builder = cluster.client.newWorker("a").onError(errors::add);

  @Test
  void errorOfTheExecutorReturnsTheMessageAndIsReported() {
    OutOfMemoryError error = new OutOfMemoryError("unable to create native thread");
    startWorker(
        builder.executor(
            task -> {
              throw error;
            }));

    deliverMessage();

    assertThat(takeNack().getUnattempted()).isTrue();
    assertThat(errors).containsExactly(error);
  }

  @Test
  void messageThatTheExecutorDropsIsReturnedAfterALeaseDuration() {
    startWorker(builder.executor(task -> {}));
    deliverMessage();

    cluster.loop.advanceMs(LEASE_MS);

    assertThat(takeNack().getUnattempted()).isTrue();
  }

  @Test
  void messageWaitsForAnExecutorThatStartedAnEarlierTaskLate() {
    deliverMessageAfterLateTask();

    advanceWithRenewals(3);
    assertThat(cluster.takeCalls(NACK)).isEmpty();
    queuedTasks.remove(0).run();

    assertThat(handled).map(ReceivedMessage::fencingToken).containsExactly(2L);
  }

  @Test
  void messageThatASlowExecutorDropsIsReturned() {
    deliverMessageAfterLateTask();

    advanceWithRenewals(5);
    assertThat(cluster.takeCalls(NACK)).isEmpty();
    advanceWithRenewals(1);

    assertThat(takeNack().getUnattempted()).isTrue();
  }

  @Test
  void closeReturnsAMessageThatWaitsInTheExecutor() {
    Worker worker = startWorker(builder.executor(queuedTasks::add));
    deliverMessage();

    worker.closeAsync(Duration.ofSeconds(1));

    assertThat(takeNack().getUnattempted()).isTrue();
    queuedTasks.forEach(Runnable::run);
    assertThat(handled).isEmpty();
    assertThat(cluster.takeCalls(NACK)).isEmpty();
  }

  @Test
  void unprintableExceptionIsNacked() {
    cluster
        .client
        .newWorker("a")
        .start(
            (message, transaction) -> {
              throw new UnprintableException();
            });

    deliverMessage();

    assertThat(takeNack().getError()).contains("UnprintableException");
  }

  @Test
  void commitWaitsForTheLookupOfItsOutputQueueBeyondTheRequestTimeout() {
    builder.start((message, transaction) -> transaction.send("b", "k", new byte[0]));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.manualLookups = true;
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 1, "x"));
    cluster.takeCall(LOOKUP_QUEUE);

    cluster.loop.advanceMs(REQUEST_TIMEOUT_MS + 100);
    cluster.answerCall(
        cluster.takeCall(LOOKUP_QUEUE),
        Response.newBuilder().setQueue(QueueDescriptor.newBuilder().setQueueId(QUEUE_B)));

    assertThat(cluster.takeCalls(COMMIT)).hasSize(1);
    assertThat(errors).isEmpty();
  }

  @Test
  void leaseThatCouldNotBeReturnedIsNotListedAsHeld() {
    startWorker(builder);
    deliverMessage();
    cluster.stopBroker();
    cluster.loop.advanceMs(3L * SEND_TIMEOUT_MS);

    cluster.startBroker();
    cluster.loop.advanceMs(SEND_TIMEOUT_MS);

    assertThat(cluster.takeCall(SUBSCRIBE).getRequest().getSubscribe().getHeldTokensList())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"DEFER", "PARK", "DEAD_LETTER"})
  void pausedWorkerRevokesALeaseWhoseDecisionTimesOut(Nack.Action action) {
    Worker worker =
        builder.start(
            (message, transaction) -> {
              switch (action) {
                case DEFER -> transaction.defer(Duration.ZERO);
                case PARK -> transaction.park("invalid");
                default -> transaction.deadLetter("invalid");
              }
            });
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 1, "x"));
    assertThat(takeNack().getAction()).isEqualTo(action);
    worker.pause();
    cluster.loop.runUntilIdle();
    cluster.acceptCall(subscription);
    cluster.stopBroker();
    cluster.loop.advanceMs(2L * SEND_TIMEOUT_MS);

    cluster.startBroker();
    cluster.loop.advanceMs(SEND_TIMEOUT_MS);

    var revocation = cluster.takeCall(SUBSCRIBE).getRequest().getSubscribe();
    assertThat(revocation.getReconnecting()).isTrue();
    assertThat(revocation.getHeldTokensList()).isEmpty();
  }

  @Test
  void restOfARunIsReturnedIfItsUnknownCommitTookEffect() {
    builder.start(
        (message, transaction) -> {
          for (int index = 0; index < Limits.MAX_OUTPUTS_PER_COMMIT; index++) {
            transaction.send("b", null, new byte[0]);
          }
        });

    cluster.refuseCall(takeReturnAfterUnknownCommit(), FailureCode.LEASE_EXPIRED);

    Nack nack = takeNack();
    assertThat(nack.getIndex()).isEqualTo(1);
    assertThat(nack.getUnattempted()).isTrue();
  }

  @Test
  void decisionOfTheNextHandlerAppliesIfAnUnknownCommitTookEffect() {
    builder.start(WorkerFaultTest::parkSecondMessage);

    cluster.refuseCall(takeReturnAfterUnknownCommit(), FailureCode.LEASE_EXPIRED);

    Call call = cluster.takeCall(NACK);
    assertThat(call.getRequest().getNack().getIndex()).isEqualTo(1);
    assertThat(call.getRequest().getNack().getAction()).isEqualTo(Nack.Action.PARK);
    cluster.refuseCall(call, FailureCode.LEASE_EXPIRED);
    assertThat(cluster.takeCalls(NACK)).isEmpty();
  }

  @Test
  void leaseIsRenewedUntilTheReturnAfterAnUnknownCommitEnds() {
    builder.start(WorkerFaultTest::parkSecondMessage);
    Call call = takeReturnAfterUnknownCommit();
    cluster.takeCalls(RENEW).forEach(this::answerRenewal);

    cluster.loop.advanceMs(LEASE_MS / 3);
    answerRenewal(cluster.takeCall(RENEW));
    cluster.acceptCall(call);
    cluster.loop.advanceMs(LEASE_MS);

    assertThat(cluster.takeCalls(RENEW)).isEmpty();
    assertThat(cluster.takeCalls(NACK)).isEmpty();
  }

  @Test
  void grantThatMayHaveExpiredInTransitStartsOnlyAfterARenewal() {
    startWorker(builder.concurrency(3));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.loop.advanceMs(LEASE_MS);

    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 1, "expired"));
    assertThat(handled).isEmpty();
    cluster.refuseCall(cluster.takeCall(RENEW), FailureCode.LEASE_EXPIRED);
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 2, "live"));
    answerRenewal(cluster.takeCall(RENEW));
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 3, "after a round trip"));

    assertThat(handled).map(ReceivedMessage::fencingToken).containsExactly(2L, 3L);
    assertThat(cluster.takeCalls(RENEW)).isEmpty();
  }

  @Test
  void renewalCountsFromItsRequest() {
    startWorker(builder);
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.loop.advanceMs(LEASE_MS);
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 1, "x"));
    assertThat(handled).isEmpty();
    Call renewal = cluster.takeCall(RENEW);

    cluster.loop.advanceMs(LEASE_MS);
    answerRenewal(renewal);

    assertThat(handled).isEmpty();
    assertThat(takeNack().getUnattempted()).isTrue();
  }

  @Test
  void workerOfAClosedClientIsClosedAndSaysWhy() {
    cluster.client.closeAsync(Duration.ZERO);
    cluster.loop.runUntilIdle();

    Worker worker = startWorker(builder);

    assertThat(worker.getStatus().state()).isEqualTo(WorkerStatus.State.CLOSED);
    assertThat(errors).map(Throwable::getMessage).singleElement().asString().contains("closed");
  }

  private Worker startWorker(WorkerBuilder configured) {
    return configured.start((message, transaction) -> handled.add(message));
  }

  private static void parkSecondMessage(ReceivedMessage message, Transaction transaction) {
    if (message.fencingToken() == 2) {
      transaction.park("invalid");
    }
  }

  /** Delivers a run of two messages, and ends its first commit with an unknown outcome. */
  private Call takeReturnAfterUnknownCommit() {
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 0, createGrant(QUEUE_A, 1, "x", "y"));
    for (int elapsedMs = 0; errors.isEmpty() && elapsedMs < 2 * SEND_TIMEOUT_MS; elapsedMs += 100) {
      cluster
          .takeCalls(COMMIT)
          .forEach(call -> cluster.refuseCall(call, FailureCode.OUTCOME_UNKNOWN));
      cluster.takeCalls(RENEW).forEach(this::answerRenewal);
      cluster.loop.advanceMs(100);
    }
    Call call = cluster.takeCall(NACK);
    assertThat(call.getRequest().getNack().getIndex()).isZero();
    return call;
  }

  private void deliverMessage() {
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 0, createGrant(QUEUE_A, 1, "x"));
  }

  /** The executor starts the task of the first delivery after three lease durations. */
  private void deliverMessageAfterLateTask() {
    startWorker(builder.executor(queuedTasks::add));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 1, "x"));
    advanceWithRenewals(1);
    cluster.answerCall(cluster.takeCall(NACK), Response.newBuilder());
    advanceWithRenewals(2);
    queuedTasks.remove(0).run();
    cluster.deliverGrants(subscription, 0, createGrant(QUEUE_A, 2, "x"));
    answerRenewal(cluster.takeCall(RENEW));
  }

  private void advanceWithRenewals(int leaseDurationCount) {
    for (int step = 0; step < 10 * leaseDurationCount; step++) {
      cluster.loop.advanceMs(LEASE_MS / 10);
      cluster.takeCalls(RENEW).forEach(this::answerRenewal);
    }
  }

  private void answerRenewal(Call call) {
    cluster.answerCall(
        call, Response.newBuilder().setRenew(RenewResult.newBuilder().setRemainingMs(LEASE_MS)));
  }

  private Nack takeNack() {
    return cluster.takeCall(NACK).getRequest().getNack();
  }
}
