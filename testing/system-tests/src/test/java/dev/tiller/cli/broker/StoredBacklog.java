package dev.tiller.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Drains and verifies the backlogs in the archives of formats 3 to 5. */
final class StoredBacklog {
  private static final int KEY_COUNT = 1000;
  private static final int NUMBERED_MESSAGE_COUNT = 200;

  private StoredBacklog() {}

  /** Without {@code areLeasesValid}, the leased messages must be delivered again. */
  static void verifyBacklog(TillerClient client, Properties manifest, boolean areLeasesValid) {
    Map<String, List<String>> expectedBodies = new TreeMap<>();
    for (int number = 0; number < KEY_COUNT; number++) {
      String key = "key " + number;
      List<String> bodies = listSentBodies(number);
      boolean isProcessed =
          manifest.containsKey("backlog.committed." + key)
              || (areLeasesValid && manifest.containsKey("backlog.lease." + key));
      expectedBodies.put(key, bodies.subList(isProcessed ? 1 : 0, bodies.size()));
    }
    LowLevelClient operations = client.getLowLevelClient();
    List<String> openLeases =
        expectedBodies.keySet().stream()
            .map(key -> manifest.getProperty("backlog.lease." + key))
            .filter(Objects::nonNull)
            .toList();
    if (areLeasesValid) {
      assertThat(commitLeases(operations, openLeases))
          .hasSize(50)
          .noneMatch(CommitReceipt::duplicate);
    }
    int messageCount = expectedBodies.values().stream().mapToInt(List::size).sum();
    await()
        .atMost(StoredDataArchive.TIMEOUT)
        .until(
            () ->
                client.getAdminClient().getMessageAdmin().getQueueStats("backlog").join().leased()
                    == 0);
    assertThat(client.getAdminClient().getMessageAdmin().getQueueStats("backlog").join().ready())
        .isEqualTo(messageCount);

    Map<String, List<Delivery>> deliveries =
        drainQueue(operations, "backlog", messageCount).stream()
            .collect(Collectors.groupingBy(Delivery::key));

    assertThat(deliveries.keySet()).isEqualTo(expectedBodies.keySet());
    deliveries.forEach(
        (key, received) -> {
          assertThat(received)
              .as(key)
              .map(StoredBacklog::decodeBody)
              .isEqualTo(expectedBodies.get(key));
          assertThat(received.get(0).attempt())
              .as(key)
              .isEqualTo(manifest.containsKey("backlog.nacked." + key) ? 2 : 1);
          assertThat(received.get(0).state())
              .as(key)
              .isEqualTo(
                  manifest.containsKey("backlog.committed." + key) ? key.getBytes(UTF_8) : null);
        });
    for (String queue : List.of("unkeyed", "scheduled")) {
      assertThat(drainQueue(operations, queue, NUMBERED_MESSAGE_COUNT))
          .as(queue)
          .map(StoredBacklog::decodeBody)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, NUMBERED_MESSAGE_COUNT).mapToObj(Integer::toString).toList());
    }
  }

  private static List<String> listSentBodies(int keyNumber) {
    List<String> bodies = new ArrayList<>();
    int count = keyNumber == 0 ? 300 : keyNumber < 100 ? 6 : 2;
    for (int index = 0; index < count; index++) {
      int size = keyNumber == 1 && index == 1 ? 300_000 : List.of(20, 600, 4000).get(keyNumber % 3);
      bodies.add((keyNumber + "/" + index + "/" + "z".repeat(size)).substring(0, size));
    }
    return bodies;
  }

  /** Commits the messages of {@code queue}, which must be {@code expectedCount}. */
  static List<Delivery> drainQueue(LowLevelClient operations, String queue, int expectedCount) {
    List<Delivery> deliveries = new ArrayList<>();
    ReceiveOptions options = new ReceiveOptions(100, StoredDataArchive.TIMEOUT, Duration.ZERO, 1);
    while (deliveries.size() < expectedCount) {
      List<Delivery> batch = operations.receive(queue, options).join();
      assertThat(batch).as("%s after %d messages", queue, deliveries.size()).isNotEmpty();
      commitLeases(operations, batch.stream().map(Delivery::lease).toList());
      deliveries.addAll(batch);
    }
    assertThat(operations.receive(queue, ReceiveOptions.DEFAULT).join()).as(queue).isEmpty();
    return deliveries;
  }

  private static List<CommitReceipt> commitLeases(LowLevelClient operations, List<String> leases) {
    List<CompletableFuture<CommitReceipt>> commits =
        leases.stream()
            .map(lease -> operations.commit(lease, StateChange.KEEP, List.of()))
            .toList();
    return commits.stream().map(CompletableFuture::join).toList();
  }

  static String decodeBody(Delivery delivery) {
    return new String(delivery.body(), UTF_8);
  }
}
