package dev.tiller.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.StoredMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Idempotent sends and topics in every client library. */
class SendConformanceTest extends ConformanceFixture {
  @Test
  void idempotentSendIsStoredOnce() {
    runInAllLanguages(
        driver -> {
          TestQueue queue = createQueue();
          String idempotencyKey = "ü/\"\\ 🚢";
          List<String> first = driver.sendIdempotent(queue.createInput("k", "a"), idempotencyKey);
          assertThat(first).endsWith("false");
          assertThat(driver.sendIdempotent(queue.createInput("k", "a"), idempotencyKey))
              .containsExactly(first.get(0), "true");
          assertThat(driver.sendIdempotent(queue.createInput("k", "b"), idempotencyKey))
              .containsExactly("CONFLICT");
          assertThat(driver.sendIdempotent(queue.createInput("k", "b"), ""))
              .containsExactly("INVALID_REQUEST");
          assertThat(queue.peekMessages("k"))
              .map(StoredMessage::messageId)
              .containsExactly(first.get(0));
        });
  }

  @Test
  void idempotentSendWhoseResponseIsLostIsStoredOnce() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          proxy.setActions(
              "/messages", FaultyProxy.Action.DROP_RESPONSE, FaultyProxy.Action.FORWARD);
          assertThat(driver.sendIdempotent(queue.createInput("k", "a"), "order")).endsWith("true");
          assertThat(queue.peekBodies("k")).containsExactly("a");
        });
  }
}
