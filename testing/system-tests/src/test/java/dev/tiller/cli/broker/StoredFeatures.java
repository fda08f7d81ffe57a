package dev.tiller.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Delivery;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.client.admin.TokenInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Verifies what the archive of format 4 has beyond that of format 3. */
final class StoredFeatures {
  private static final int TAIL_KEY_COUNT = 3000;
  private static final int TAIL_MESSAGE_COUNT = 6000;

  /**
   * Only ends a hung test. A TTL counts the ticks of running leaders, so real time does not bound
   * it. {@code MessageTtlTest} checks the bound in simulated time.
   */
  private static final Duration EXPIRY_TIMEOUT = Duration.ofMinutes(10);

  private StoredFeatures() {}

  static void verifyFeatures(TillerClient client, Properties manifest) {
    verifyTail(client.getLowLevelClient(), manifest);
    verifyTopic(client);
    verifyIdempotentSend(client, manifest);
    verifyTimersAndExpiry(client);
    verifyMetadata(client.getAdminClient());
  }

  /** Message {@code n} has the key {@code n % 3000}. The manifest names the committed ones. */
  private static void verifyTail(LowLevelClient operations, Properties manifest) {
    Map<String, List<String>> expectedBodies =
        IntStream.range(0, TAIL_MESSAGE_COUNT)
            .filter(number -> !manifest.containsKey("tail.committed." + number))
            .boxed()
            .collect(
                Collectors.groupingBy(
                    number -> "key " + number % TAIL_KEY_COUNT,
                    Collectors.mapping(
                        number -> number + "/" + "t".repeat(number % 4 == 0 ? 20 : 2000),
                        Collectors.toList())));
    int messageCount = expectedBodies.values().stream().mapToInt(List::size).sum();

    Map<String, List<Delivery>> deliveries =
        StoredBacklog.drainQueue(operations, "tail", messageCount).stream()
            .collect(Collectors.groupingBy(Delivery::key));

    assertThat(deliveries.keySet()).isEqualTo(expectedBodies.keySet());
    deliveries.forEach(
        (key, received) -> {
          assertThat(received)
              .as(key)
              .map(StoredBacklog::decodeBody)
              .isEqualTo(expectedBodies.get(key));
          assertThat(received.get(0).state())
              .as(key)
              .isEqualTo(received.size() == 1 ? key.getBytes(UTF_8) : null);
        });
  }

  private static void verifyTopic(TillerClient client) {
    try (Producer producer = client.openProducer()) {
      producer.send(Message.toTopic("events", "key", "new".getBytes(UTF_8))).join();
    }
    assertBodies(client.getLowLevelClient(), "all-events", "plain", "urgent", "new");
    assertBodies(client.getLowLevelClient(), "urgent-events", "urgent");
  }

  private static void verifyIdempotentSend(TillerClient client, Properties manifest) {
    Message message = Message.of("idempotent", "key", "once".getBytes(UTF_8));
    assertThat(client.sendIdempotent(message, "order-1").join())
        .isEqualTo(new IdempotentReceipt(manifest.getProperty("idempotent.message-id"), true));
    assertBodies(client.getLowLevelClient(), "idempotent", "once");
  }

  /** One timer was replaced and one cancelled. One TTL elapses now, and the other is ten years. */
  private static void verifyTimersAndExpiry(TillerClient client) {
    LowLevelClient operations = client.getLowLevelClient();
    assertThat(StoredBacklog.drainQueue(operations, "timers", 1))
        .extracting(Delivery::timerName, StoredBacklog::decodeBody)
        .containsExactly(tuple("reminder", "second"));
    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    await("the dead letter")
        .atMost(EXPIRY_TIMEOUT)
        .until(() -> !admin.peekMessages("expired", null, 1).join().isEmpty());
    assertBodies(operations, "expired", "short");
    assertBodies(operations, "expiring", "long");
  }

  private static void verifyMetadata(AdminClient admin) {
    assertThat(admin.getClusterStatus(false).join().featureLevel()).isGreaterThanOrEqualTo(4);
    assertThat(admin.getQuotaAdmin().listQuotas().join())
        .extracting(QuotaInfo::prefix, QuotaInfo::maxQueues)
        .containsExactly(tuple("team.", 5));
    assertThat(admin.listTokens().join())
        .extracting(TokenInfo::name, TokenInfo::rotating)
        .contains(tuple("token", true));
    assertThat(admin.getQueue("team.paced").join().maxDeliveryRate()).isEqualTo(50);
  }

  static void assertBodies(LowLevelClient operations, String queue, String... expectedBodies) {
    assertThat(StoredBacklog.drainQueue(operations, queue, expectedBodies.length))
        .as(queue)
        .map(StoredBacklog::decodeBody)
        .containsExactly(expectedBodies);
  }
}
