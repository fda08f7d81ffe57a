package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the commands in this JVM against a broker process. Each test has queues of its own. */
class EverydayCommandsTest {
  private record Result(int exitCode, String output, String error) {}

  private static LocalCluster cluster;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.builder(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void createsUpdatesListsAndDeletesQueue() throws IOException {
    assertThat(runJson("queue create catalog --lease 2m").get("lease_ms").asInt())
        .isEqualTo(120_000);
    assertThat(runFailing("queue create catalog --lease 3m")).contains("CONFLICT");
    runJson("queue update catalog --max-attempts 7");
    assertThat(runCommand("queue show catalog").output()).contains("2m", "7, then park the key");
    assertThat(runCommand("queue list --contains CATA --names").output())
        .isEqualToIgnoringNewLines("catalog");

    assertThat(runFailing("queue delete catalog")).contains("--yes");
    runJson("queue delete catalog --yes");
    assertThat(runFailing("queue show catalog")).contains("QUEUE_NOT_FOUND");
  }

  @Test
  void topicCopiesMessagesUntilTheQueueUnsubscribes() throws IOException {
    runJson("queue create customs");
    runJson("topic create arrivals");
    runJson("topic update arrivals --idempotency-window 2h");
    runJson("topic subscribe arrivals customs -H port=Hamburg");
    assertThat(runCommand("topic show arrivals").output()).contains("2h", "port=Hamburg");
    assertThat(runCommand("topic list --prefix arr").output()).contains("arrivals");

    runJson("send --topic arrivals 1 -H port=Hamburg");
    runJson("send --topic arrivals 2 -H port=Rotterdam");
    runJson(
        "send --topic arrivals --jsonl "
            + writeLines(List.of("{\"body\":\"3\",\"headers\":{\"port\":\"Hamburg\"}}")));
    runJson("topic unsubscribe arrivals customs --yes");
    runJson("send --topic arrivals 4 -H port=Hamburg");

    assertThat(runJson("queue show customs").get("stored_total").asInt()).isEqualTo(2);
    runJson("topic delete arrivals --yes");
    assertThat(runFailing("send --topic arrivals 5")).contains("topic \"arrivals\" does not exist");
  }

  @Test
  void repeatedIdempotentSendStoresOneMessage() throws IOException {
    runJson("queue create invoices --idempotency-window 2h");
    String send = "send invoices 90 --idempotency-key invoice-1 --created-at " + Instant.now();

    String messageId = runJson(send).get("message_id").asText();

    assertThat(runCommand(send).output()).contains("Already saved as message " + messageId);
    assertThat(runFailing(send.replace(" 90 ", " 91 "))).contains("CONFLICT");
    assertThat(runCommand("queue show invoices").output()).containsPattern("window: +2h");
    assertThat(runJson("queue show invoices").get("stored_total").asInt()).isOne();
  }

  @Test
  void logsTheChangesOfAProtectedQueueButNoRefusal() throws IOException {
    runJson("queue create ledger --deletion-protection");
    assertThat(runFailing("queue delete ledger --yes")).contains("deletion_protection");
    runJson("queue update ledger --no-deletion-protection");
    runJson("queue purge ledger --yes");
    runJson("queue delete ledger --yes");

    await()
        .untilAsserted(
            () ->
                assertThat(cluster.getBroker(0).getLogFile())
                    .content()
                    .containsPattern("principal=\\S+ action=purge_queue queue=ledger")
                    .contains("deletion_protection: false")
                    .containsOnlyOnce("action=delete_queue name: \"ledger\""));
  }

  @Test
  void discardsMoreParkedKeysThanOnePageHas() throws IOException {
    int keyCount = MessageAdmin.MAX_RESULT_COUNT + 1;
    runJson("queue create parked");
    runJson("send parked --jsonl " + writeLines(Collections.nCopies(keyCount, "{\"body\":\"\"}")));
    try (TillerClient client = TillerClient.connect(cluster.getBootstrap())) {
      client
          .newWorker("parked")
          .concurrency(256)
          .start((message, transaction) -> transaction.park("failed"));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> runJson("queue show parked").get("parked_keys").asInt() == keyCount);
    }

    assertThat(runJson("queue discard parked --all --yes").get("discarded").asInt())
        .isEqualTo(keyCount);
  }

  @Test
  void exportsStatesUntilTheirTtlEnds() throws IOException {
    runJson("queue create shipments");
    runJson("send shipments order --key container");
    runJson("lease commit --state booked " + runJson("receive shipments").get("lease").asText());

    assertThat(runCommand("state list shipments").output()).contains("container", "booked");
    assertThat(runCommand("state export shipments").output())
        .isEqualToIgnoringNewLines("{\"key\":\"container\",\"state\":\"booked\"}");

    runJson("queue update shipments --state-ttl 1s");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> runJson("state list shipments").get("states").isEmpty());
    assertThat(runJson("queue update shipments --state-ttl 0s").get("state_ttl_ms").asLong())
        .isZero();
  }

  @Test
  void setsListsAndDeletesAQuota() throws IOException {
    assertThat(
            runJson("quota set customs. --max-bytes 50GiB --max-queues 1")
                .get("max_bytes")
                .asLong())
        .isEqualTo(50L << 30);
    runJson("queue create customs.import");

    assertThat(runFailing("queue create customs.export")).contains("customs.", "max_queues");
    assertThat(runCommand("quota list").output()).contains("customs.", "1 of 1");
    runJson("quota delete customs.");
    runJson("queue create customs.export");
  }

  @Test
  void setsCancelsAndDefersTimers() throws IOException {
    JsonNode queue = runJson("queue create bookings --message-ttl 1h --max-deliveries-per-s 50");
    assertThat(queue.get("message_ttl_ms").asLong()).isEqualTo(3_600_000);
    assertThat(queue.get("max_deliveries_per_s").asLong()).isEqualTo(50);
    runJson("send bookings book --key b1");
    runJson("send bookings quote --key b1 --ttl 1ms");
    String receive = "receive bookings --wait 20s";
    String commit = "lease commit " + runJson(receive).get("lease").asText();
    assertThat(runFailing(commit + " --set-timer deadline")).contains("NAME=DELAY");
    runJson(commit + " --set-timer deadline=0s:at:9 --set-timer review=1h");

    runJson("lease nack --defer --delay 1ms " + runJson(receive).get("lease").asText());
    JsonNode timer = runJson(receive);
    assertThat(timer.get("timer_name").asText()).isEqualTo("deadline");
    assertThat(timer.get("body").asText()).isEqualTo("at:9");
    assertThat(timer.get("attempt").asInt()).isEqualTo(1);
    runJson("lease commit --cancel-timer review " + timer.get("lease").asText());

    assertThat(runJson("queue show bookings").get("delayed").asInt()).isZero();
    assertThat(runCommand("queue show bookings").output()).contains("1 expired");
  }

  @Test
  void commitsReceivedMessageWithStateAndOutputOnce() throws IOException {
    runJson("queue create dispatch");
    runJson("queue create billing");
    runJson("send dispatch order --key container -H trace=1");
    JsonNode delivery = runJson("receive dispatch");
    assertThat(delivery.get("body").asText()).isEqualTo("order");
    assertThat(delivery.at("/headers/trace").asText()).isEqualTo("1");

    String lease = delivery.get("lease").asText();
    assertThat(runJson("lease renew --lease 1m " + lease).get("remaining_ms").asInt()).isPositive();
    String commit =
        "lease commit --state booked --output {\"queue\":\"billing\",\"body\":\"bill\"} " + lease;
    assertThat(runJson(commit).get("duplicate").asBoolean()).isFalse();
    assertThat(runJson(commit).get("duplicate").asBoolean()).isTrue();

    assertThat(runJson("state get dispatch container").get("state").asText()).isEqualTo("booked");
    assertThat(runJson("queue show billing").get("ready").asInt()).isEqualTo(1);
  }

  @Test
  void rerunOfNumberedBulkSendStoresNothingTwice() throws IOException {
    runJson("queue create bulk");
    Path file =
        writeLines(
            IntStream.range(0, 30)
                .mapToObj(index -> "{\"key\":" + index % 10 + ",\"body\":" + index + "}")
                .toList());
    String send = "send bulk --producer importer --first-sequence 1 --jsonl " + file;
    assertThat(runJson(send).get("duplicates").asInt()).isZero();
    assertThat(runJson(send).get("duplicates").asInt()).isEqualTo(30);

    assertThat(runCommand("receive bulk --max 100 --commit --json").output().lines()).hasSize(30);
    assertThat(runJson("producer show importer").get("next_sequence").asInt()).isEqualTo(31);
    assertThat(runJson("producer fence importer --yes").get("next_sequence").asInt()).isEqualTo(31);
    assertThat(runCommand("producer list").output()).contains("importer");
    runJson("producer delete importer --yes");
    assertThat(runFailing("producer show importer")).contains("NOT_FOUND");
  }

  @Test
  void rerunOfBulkSendIsRefusedAfterItsNameWasDeletedUntilAReset() throws IOException {
    runJson("queue create imported");
    String line = "{\"body\":\"order\"}";
    String send =
        "send imported --producer trimmed --first-sequence 1 --jsonl "
            + writeLines(Collections.nCopies(10, line));
    String notice = runCommand(send).error().lines().findFirst().orElseThrow();
    String rerun = send + notice.substring(notice.indexOf(" --previous-epoch"));
    assertThat(runJson(rerun).get("duplicates").asInt()).isEqualTo(10);

    runJson("producer delete trimmed --yes");
    writeLines(Collections.nCopies(15, line));
    assertThat(runFailing(rerun)).contains("SESSION_EXPIRED");
    JsonNode session = runJson("producer reset trimmed --next-sequence 11 --yes");
    runJson(send + " --previous-epoch " + session.get("epoch"));

    assertThat(runJson("queue show imported").get("stored_total").asInt()).isEqualTo(15);
  }

  @Test
  void bulkSendStopsAtARefusedLineAndResumesFromIt() throws IOException {
    runJson("queue create early");
    List<String> lines =
        IntStream.rangeClosed(1, 200)
            .mapToObj(
                line ->
                    "{\"queue\":\"%s\",\"body\":%d}".formatted(line == 11 ? "late" : "early", line))
            .toList();

    assertThat(runFailing("send --jsonl " + writeLines(lines)))
        .contains("line 11:", "QUEUE_NOT_FOUND");
    assertThat(runJson("queue show early").get("stored_total").asInt()).isEqualTo(10);

    runJson("queue create late");
    runJson("send --jsonl " + writeLines(lines.subList(10, 200)));
    assertThat(runJson("queue show early").get("stored_total").asInt()).isEqualTo(199);
    assertThat(runJson("queue show late").get("stored_total").asInt()).isEqualTo(1);
  }

  @Test
  void fileWithInvalidLineSendsNothing() throws IOException {
    runJson("queue create untouched");
    Path file = writeLines(List.of("{\"body\":\"valid\"}", "{\"key\":\"\",\"body\":\"invalid\"}"));

    assertThat(runFailing("send untouched --jsonl " + file))
        .contains("line 2", "key must not be empty");
    assertThat(runJson("queue show untouched").get("stored_total").asInt()).isZero();
  }

  @Test
  void findsRetriesAndDiscardsPoisonMessage() throws IOException {
    runJson("queue create parking --max-attempts 1");
    runJson("send parking poison --key k");
    runJson("send parking healthy --key k");
    nackNextMessage("parking");

    JsonNode key = runJson("queue keys parking --stuck").at("/keys/0");
    assertThat(key.get("status").asText()).isEqualTo("PARKED");
    assertThat(key.get("last_error").asText()).isEqualTo("unparseable");
    assertThat(key.get("head_age_ms").isNumber()).isTrue();
    assertThat(runCommand("queue list --parked --names").output())
        .isEqualToIgnoringNewLines("parking");
    assertThat(runJson("queue retry parking --all").get("retried").asInt()).isEqualTo(1);
    nackNextMessage("parking");
    runJson("queue discard parking --key k --yes");

    assertThat(runJson("receive parking").get("body").asText()).isEqualTo("healthy");
  }

  @ParameterizedTest
  @CsvSource({"retry,AB", "discard,B"})
  void documentedRepairOfAParkedKeyGivesEachKeptMessageOneEffect(
      String action, String expectedState) throws IOException {
    String queue = "repair-" + action;
    runJson("queue create " + queue + " --max-attempts 1");
    runJson("send " + queue + " A --key k");
    runJson("send " + queue + " B --key k");
    nackNextMessage(queue);

    assertThat(runCommand("queue list --parked").output()).contains(queue);
    assertThat(runJson("queue keys " + queue + " --stuck").at("/keys/0/key").asText())
        .isEqualTo("k");
    assertThat(runJson("queue peek " + queue + " --key k").findValuesAsText("body"))
        .startsWith("A");
    runJson(
        "queue " + action + " " + queue + " --key k" + (action.equals("discard") ? " --yes" : ""));

    assertThat(appendBodiesToState(queue)).isEqualTo(expectedState);
  }

  @Test
  void documentedRedriveGivesEachMessageOneEffectAndKeepsItsId() throws IOException {
    runJson("queue create redriven --max-attempts 1");
    runJson("send redriven A --key k");
    runJson("send redriven B --key k");
    JsonNode messageId = runJson("queue peek redriven").findValue("message_id");
    nackNextMessage("redriven");

    runJson("queue create dead.redriven");
    runJson("queue update redriven --dead-letter-queue dead.redriven");
    await().until(() -> runJson("queue show dead.redriven").get("ready").asInt() == 1);
    assertThat(runJson("queue peek dead.redriven").findValue("message_id")).isEqualTo(messageId);
    assertThat(runJson("queue redrive dead.redriven").get("moved").asInt()).isEqualTo(1);
    assertThat(runJson("queue redrive dead.redriven").get("moved").asInt()).isZero();

    assertThat(runJson("queue peek redriven").findValues("message_id")).endsWith(messageId);
    assertThat(appendBodiesToState("redriven")).isEqualTo("BA");
  }

  @Test
  void receivePrintsAMessageOnceAlthoughItsLeaseExpires() throws IOException {
    runJson("queue create expiring");
    runJson("send expiring body");

    assertThat(runCommand("receive expiring --max 3 --lease 100ms --wait 20s").output())
        .containsOnlyOnce("Message:");
  }

  @Test
  void redriveReturnsDeadLetterWithItsOriginalHeaders() throws IOException {
    runJson("queue create dead");
    runJson("queue create source --max-attempts 1 --dead-letter-queue dead");
    runJson("send source body --key k -H trace=1");
    nackNextMessage("source");
    await().until(() -> runJson("queue show dead").get("ready").asInt() == 1);

    assertThat(runJson("queue redrive dead").get("moved").asInt()).isEqualTo(1);
    assertThat(runJson("receive source").get("headers").toString()).isEqualTo("{\"trace\":\"1\"}");
  }

  @Test
  void retriesMessageBeyondTheLongestListOfStuckKeys() throws IOException {
    int keyCount = MessageAdmin.MAX_RESULT_COUNT + 1;
    runJson("queue create stuck --max-attempts 1");
    try (TillerClient client = cluster.createClientBuilder().build()) {
      MessageAdmin admin = client.getAdminClient().getMessageAdmin();
      LowLevelClient operations = client.getLowLevelClient();
      Producer producer = client.openProducer();
      IntStream.range(0, keyCount)
          .mapToObj(index -> producer.send("stuck", "k" + index, new byte[0]))
          .toList()
          .forEach(CompletableFuture::join);
      Set<String> messageIds = new HashSet<>();
      while (messageIds.size() < keyCount) {
        List<Delivery> deliveries =
            operations.receive("stuck", ReceiveOptions.DEFAULT.withMaxMessages(2000)).join();
        deliveries.forEach(delivery -> messageIds.add(delivery.messageId()));
        deliveries.stream()
            .map(delivery -> operations.nack(delivery.lease(), null, "failed"))
            .toList()
            .forEach(CompletableFuture::join);
      }
      admin
          .listKeys("stuck", true, MessageAdmin.MAX_RESULT_COUNT)
          .join()
          .forEach(key -> messageIds.remove(key.headMessageId()));
      assertThat(messageIds).hasSize(1);
      String unlistedId = messageIds.iterator().next();

      assertThat(runJson("queue peek stuck --message " + unlistedId).findValuesAsText("message_id"))
          .containsExactly(unlistedId);
      runJson("queue retry stuck --message " + unlistedId);

      assertThat(runJson("receive stuck").get("message_id").asText()).isEqualTo(unlistedId);
    } finally {
      runJson("queue delete stuck --yes");
    }
  }

  @Test
  void listsCountsWhileQueuesAreDeleted() throws IOException {
    try (TillerClient client = cluster.createClientBuilder().build()) {
      AdminClient admin = client.getAdminClient();
      List<String> names = IntStream.range(0, 20).mapToObj(index -> "deleted-" + index).toList();
      names.stream()
          .map(name -> admin.createQueue(name, QueueOptions.DEFAULT))
          .toList()
          .forEach(CompletableFuture::join);
      CompletableFuture<Void> deletions = CompletableFuture.completedFuture(null);
      assertThat(runJson("queue list --counts --prefix deleted-").get("queues"))
          .hasSameSizeAs(names);

      for (String name : names) {
        deletions = deletions.thenCompose(unused -> admin.deleteQueue(name));
      }

      while (!deletions.isDone()) {
        assertThat(runJson("queue list --parked --prefix deleted-").get("queues")).isEmpty();
      }
      deletions.join();
    }
  }

  @Test
  void peekEscapesControlCharactersAndPurgeEmptiesQueue() throws IOException {
    runJson("queue create hostile");
    runJson("send hostile \u001b[2J\n\u009b --key \u0007");
    runJson(
        "send hostile --body-file " + Files.write(directory.resolve("binary"), new byte[] {-1}));

    assertThat(runCommand("queue peek hostile").output())
        .contains("\\u001b[2J\\n\\u009b", "\\u0007", "base64:/w==");
    assertThat(runCommand("queue peek hostile --json").output().strip()).matches("[ -~]+");
    assertThat(runJson("queue purge hostile --yes").get("purged").asInt()).isEqualTo(2);
    assertThat(runCommand("receive hostile").output()).isEmpty();
  }

  @Test
  void listsTokensWithoutTheirSecrets() throws IOException {
    String secret = runJson("token create reader --consume billing.*").get("secret").asText();
    assertThat(runCommand("token list").output())
        .contains("reader", "billing.*")
        .doesNotContain(secret);

    runJson("token revoke reader --yes");
    assertThat(runJson("token list").get("tokens")).isEmpty();
  }

  @Test
  void endOfARotationSaysWhetherItRevokedASecret() throws IOException {
    runJson("token create rotated --consume billing.*");
    try {
      runJson("token rotate rotated");

      assertThat(runCommand("token rotate rotated --cancel --yes").output())
          .contains("Revoked the newer secret");
      assertThat(runCommand("token rotate rotated --finish --yes").output())
          .contains("only one secret, which stays valid");
    } finally {
      runJson("token revoke rotated --yes");
    }
  }

  @Test
  void reportsClusterAndRefusesToRemoveBrokerWithReplicas() throws IOException {
    assertThat(runJson("cluster status").at("/brokers/0/up").asBoolean()).isTrue();
    assertThat(runCommand("cluster status --shards").output()).contains(cluster.getBootstrap());
    assertThat(runJson("broker vouch 1").get("shard_ids")).isEmpty();
    assertThat(runFailing("broker remove 1 --yes")).contains("CONFLICT");
  }

  @Test
  void invalidArgumentsNameTheirCause() {
    assertThat(runFailing("send absent body")).contains("QUEUE_NOT_FOUND", "absent");
    assertThat(runFailing("send absent")).contains("exactly one of");
    assertThat(runFailing("send absent --body-file " + directory.resolve("none")))
        .contains("none", "No such file");
    assertThat(runFailing("send absent \uFFFD")).contains("locale");
    assertThat(runFailing("receive absent --wait 5")).contains("such as 30s");
  }

  /** Commits every message of a queue with one key, and returns that key's state. */
  private static String appendBodiesToState(String queue) throws IOException {
    String state = "";
    while (runJson("queue show " + queue).get("ready").asInt() > 0) {
      JsonNode delivery = runJson("receive " + queue + " --wait 20s");
      state = delivery.get("state").asText("") + delivery.get("body").asText();
      runJson("lease commit " + delivery.get("lease").asText() + " --state " + state);
    }
    return state;
  }

  private void nackNextMessage(String queue) throws IOException {
    runJson("lease nack --error unparseable " + runJson("receive " + queue).get("lease").asText());
  }

  private Path writeLines(List<String> lines) throws IOException {
    return Files.write(directory.resolve("messages.jsonl"), lines);
  }

  private static JsonNode runJson(String arguments) throws IOException {
    Result result = runCommand(arguments + " --json");
    assertThat(result.exitCode()).as("%s: %s", arguments, result.error()).isZero();
    return new ObjectMapper().readTree(result.output());
  }

  private static String runFailing(String arguments) {
    Result result = runCommand(arguments);
    assertThat(result.exitCode()).as(arguments).isNotZero();
    return result.error();
  }

  private static Result runCommand(String arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        Tiller.createCommandLine(arguments.split(" ")[0])
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute((arguments + " --bootstrap " + cluster.getBootstrap()).split(" "));
    return new Result(exitCode, output.toString(), error.toString());
  }
}
