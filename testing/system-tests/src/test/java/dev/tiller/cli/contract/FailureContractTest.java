package dev.tiller.cli.contract;

import static dev.tiller.client.ErrorCode.OUTCOME_UNKNOWN;
import static dev.tiller.client.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.LocalBroker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** P5, a minority refuses, and P6, every answer is true. */
class FailureContractTest extends ContractFixture {
  @Test
  void confirmsNothingWithoutAMajorityAndAllowsASafeRetry() {
    long epoch = openProducer();
    sendSequence(operations, epoch, 1).join();
    Delivery delivery = receiveInput();
    LocalBroker leader = findLeader();
    CompletableFuture<?> send;
    CompletableFuture<?> commit;
    try (TillerClient minorityClient = connect(Duration.ofSeconds(3))) {
      LowLevelClient minority = minorityClient.getLowLevelClient();
      loadRoutes(minority);
      // To the leader, paused peers are indistinguishable from a network partition.
      cluster.getBrokers().stream()
          .filter(broker -> broker != leader)
          .forEach(broker -> broker.getProcess().pause());

      send = sendSequence(minority, epoch, 2);
      commit = commitText(minority, delivery, "m1");

      assertFailsWith(minority.readState(inputQueue, KEY), UNAVAILABLE, OUTCOME_UNKNOWN);
      assertFailsWith(send, UNAVAILABLE, OUTCOME_UNKNOWN);
      assertFailsWith(commit, UNAVAILABLE, OUTCOME_UNKNOWN);
    }
    SharedCluster.restoreBrokers(cluster);

    assertNotRefusedIfApplied(send, sendSequence(operations, epoch, 2).join().duplicate());
    assertNotRefusedIfApplied(commit, commitText(operations, delivery, "m1").join().duplicate());
    assertThat(drainQueue(inputQueue)).containsExactly("m2");
    assertThat(drainQueue(outputQueue)).containsExactly("m1");
  }

  @Test
  void reportsARetriedCommitAsCommittedAfterAFailover() {
    sendInputs("m1", "m2");
    Delivery committed = receiveInput();
    commitText(operations, committed, "m1").join();
    Delivery leased = receiveInput();

    findLeader().getProcess().kill();

    assertThat(commitText(operations, committed, "m1").join().duplicate()).isTrue();
    commitText(operations, leased, "m2").join();
    assertThat(drainQueue(outputQueue)).containsExactly("m1", "m2");
  }

  private void loadRoutes(LowLevelClient newClient) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                newClient.readState(inputQueue, KEY).join().isEmpty()
                    && newClient.readState(outputQueue, KEY).join().isEmpty());
  }

  private static void assertNotRefusedIfApplied(CompletableFuture<?> attempt, boolean applied) {
    if (applied) {
      assertFailsWith(attempt, OUTCOME_UNKNOWN);
    }
  }
}
