package dev.tiller.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** P1, durability, and P2, deduplication. */
class SendContractTest extends ContractFixture {
  @Test
  void keepsSavedSendsWhenAllBrokersAreKilledAndTheLeaderLosesItsDisk() {
    long epoch = openProducer();
    LocalBroker leader = findLeader();
    sendSequence(operations, epoch, 1).join();
    sendSequence(operations, epoch, 2).join();

    cluster.getBrokers().forEach(broker -> broker.getProcess().kill());
    Directories.deleteRecursively(leader.getDataDirectory());
    SharedCluster.restoreBrokers(cluster);

    assertThat(sendSequence(operations, epoch, 2).join().duplicate()).isTrue();
    assertThat(drainQueue(inputQueue)).containsExactly("m1", "m2");
  }

  @Test
  void storesAResendOnceAcrossEpochs() {
    sendSequence(operations, openProducer(), 1).join();

    assertThat(sendSequence(operations, openProducer(), 1).join().duplicate()).isTrue();
    assertThat(drainQueue(inputQueue)).containsExactly("m1");
  }

  @Test
  void refusesAFencedEpochAndASequenceGap() {
    long fencedEpoch = openProducer();
    long epoch = openProducer();

    assertFailsWith(sendSequence(operations, fencedEpoch, 1), ErrorCode.FENCED_EPOCH);
    assertFailsWith(sendSequence(operations, epoch, 2), ErrorCode.SEQUENCE_GAP);
    assertThat(drainQueue(inputQueue)).isEmpty();
  }

  @Test
  void refusesAResendAfterItsAnonymousSessionWasDeleted() {
    SendReceipt receipt;
    try (Producer producer = client.openProducer()) {
      receipt = producer.send(createInput("m1")).join();
      assertThat(repeatSend(receipt).join()).singleElement().matches(SendReceipt::duplicate);
    }

    assertFailsWith(repeatSend(receipt), ErrorCode.SESSION_EXPIRED);
    assertThat(drainQueue(inputQueue)).containsExactly("m1");
  }

  private CompletableFuture<List<SendReceipt>> repeatSend(SendReceipt receipt) {
    return operations.send(
        receipt.producerId(), receipt.epoch(), receipt.sequence(), List.of(createInput("m1")));
  }
}
