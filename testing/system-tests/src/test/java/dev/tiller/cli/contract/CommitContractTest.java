package dev.tiller.cli.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.StateChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P3, exactly-once effects, and P4, order. DemoTest kills a worker process before its commit. */
class CommitContractTest extends ContractFixture {
  @Test
  void appliesTheAckTheStateAndTheOutputOnce() {
    sendInputs("m1");
    Delivery delivery = receiveInput();
    assertThat(readState()).isNull();

    commitText(operations, delivery, "first").join();

    assertThat(commitText(operations, delivery, "second").join().duplicate()).isTrue();
    assertThat(readState()).isEqualTo("first");
    assertThat(drainQueue(outputQueue)).containsExactly("first");
    assertThat(drainQueue(inputQueue)).isEmpty();
  }

  @Test
  void reportsRetriesAsDuplicatesAfterTheirDestinationWasDeleted() {
    sendInputs("m1", "m2");
    Delivery committed = receiveInput();
    commitText(operations, committed, "first").join();
    NamedProducer producer = client.openProducer(outputQueue);
    Message message = Message.of(outputQueue, "key", new byte[1]);
    producer.send(1, message).join();
    client.getAdminClient().deleteQueue(outputQueue).join();
    // Brokers learn of a deletion asynchronously.
    await()
        .untilAsserted(
            () ->
                assertFailsWith(
                    operations.readState(outputQueue, "key"), ErrorCode.QUEUE_NOT_FOUND));

    assertThat(commitText(operations, committed, "first").join().duplicate()).isTrue();
    assertThat(operations.send(outputQueue, producer.getEpoch(), 1, List.of(message)).join())
        .allMatch(SendReceipt::duplicate);
    assertThat(producer.send(1, message).join().duplicate()).isTrue();

    Message undeliverable = Message.of("never-created", "key", new byte[1]);
    assertFailsWith(producer.send(2, undeliverable), ErrorCode.QUEUE_NOT_FOUND);
    assertFailsWith(
        operations.commit(receiveInput().lease(), StateChange.KEEP, List.of(undeliverable)),
        ErrorCode.QUEUE_NOT_FOUND);
    assertThat(operations.openProducer(outputQueue).join().nextSequence()).isEqualTo(2);
  }

  @Test
  void rejectsTheCommitOfAnExpiredLease() {
    sendInputs("m1");
    Delivery expired = receiveInput(Duration.ofSeconds(1));
    Delivery current = receiveInput();
    assertThat(current.messageId()).isEqualTo(expired.messageId());
    assertThat(current.fencingToken()).isGreaterThan(expired.fencingToken());

    assertFailsWith(commitText(operations, expired, "late"), ErrorCode.LEASE_EXPIRED);
    commitText(operations, current, "current").join();
    assertFailsWith(commitText(operations, expired, "late"), ErrorCode.LEASE_EXPIRED);

    assertThat(readState()).isEqualTo("current");
    assertThat(drainQueue(outputQueue)).containsExactly("current");
  }

  @Test
  void keepsTheOrderOfAKeyThroughANackAndAFailover() {
    sendInputs("m1", "m2", "m3");
    forwardNextInput();
    operations.nack(receiveInput().lease(), Duration.ofMillis(500), "failed").join();
    findLeader().getProcess().kill();
    sendInputs("m4");

    for (int count = 0; count < 3; count++) {
      forwardNextInput();
    }

    assertThat(drainQueue(outputQueue)).containsExactly("m1", "m2", "m3", "m4");
  }

  private void forwardNextInput() {
    Delivery delivery = receiveInput();
    commitText(operations, delivery, new String(delivery.body(), UTF_8)).join();
  }
}
