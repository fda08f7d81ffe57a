package dev.tiller.cli.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import java.time.Duration;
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
