package dev.tiller.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.StoredMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A new queue, which a test observes through its own Java client. */
final class TestQueue {
  final String name = "conformance-" + UUID.randomUUID();
  private final MessageAdmin admin;

  TestQueue(TillerClient observer, QueueOptions options) {
    observer.getAdminClient().createQueue(name, options).join();
    admin = observer.getAdminClient().getMessageAdmin();
  }

  ClientProcess.Input createInput(@Nullable String key, String body) {
    return createInput(key, body.getBytes(UTF_8));
  }

  ClientProcess.Input createInput(@Nullable String key, byte[] body) {
    return ClientProcess.Input.create(name, key, body, Map.of());
  }

  ClientProcess.Input createInput(String key, String body, String headerName, String headerValue) {
    return ClientProcess.Input.create(
        name, key, body.getBytes(UTF_8), Map.of(headerName, headerValue));
  }

  QueueStats readStats() {
    return admin.getQueueStats(name).join();
  }

  void waitForStoredCount(long count) {
    waitUntil(() -> readStats().storedTotal() >= count);
    assertThat(readStats().storedTotal()).isEqualTo(count);
  }

  void waitForError(String key, String expectedText) {
    waitUntil(() -> admin.describeKey(name, key).join().lastError().contains(expectedText));
  }

  List<StoredMessage> peekMessages(String key) {
    return admin.peekMessages(name, key, 1000).join();
  }

  List<String> peekBodies(String key) {
    return peekMessages(key).stream().map(message -> new String(message.body(), UTF_8)).toList();
  }

  List<String> peekHeaders(String key, String headerName) {
    return peekMessages(key).stream().map(message -> message.headers().get(headerName)).toList();
  }

  static void waitUntil(Callable<Boolean> condition) {
    await()
        .pollInterval(Duration.ofMillis(50))
        .atMost(Duration.ofMinutes(1))
        .ignoreException(CompletionException.class)
        .until(condition);
  }
}
