package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.http.HttpCaller;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Declarative settings: {@code tiller queue apply}, and a PUT of what a GET has returned. */
class QueueApplyTest {
  private record Result(int exitCode, String output, String error) {}

  private static LocalCluster cluster;
  private static HttpCaller http;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.builder(1).start();
    http = HttpCaller.forBroker(cluster.getBroker(0));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void dryRunPrintsWhatTheRunChangesAndASecondRunChangesNothing() throws IOException {
    String template =
        """
        \uFEFF{'topics': [{'name': 'team.events', 'idempotency_window_ms': '1h', 'subscriptions':
            [{'queue': 'team.orders', 'header_equals': {'port': '%s'}}]}],\r
         'queues': [{'name': 'team.orders', 'lease_ms': '%s', 'dead_letter_queue': 'team.dead'},
                    {'name': 'team.dead', 'max_depth': 5, 'dead_letter_queue': null}],
         'quotas': [{'prefix': 'team.', 'max_sends_per_s': %d}]}
        """;
    String catalog = template.formatted("Hamburg", "2m", 100);
    Result dryRun = applyCatalog(catalog, "--dry-run");
    assertThat(http.get("/v1/queues/team.dead").status()).isEqualTo(404);

    assertThat(applyCatalog(catalog).output())
        .isEqualTo(dryRun.output())
        .contains("create quota team.", "create queue team.orders", "create topic team.events");
    assertThat(applyCatalog(catalog)).isEqualTo(new Result(0, "", "Changes made: 0\n"));
    assertThat(http.get("/v1/queues/team.orders").body())
        .contains("\"lease_ms\":120000", "\"dead_letter_queue\":\"team.dead\"");

    assertThat(applyCatalog(template.formatted("Bremen", "1m", 200)).output().lines())
        .containsExactly(
            "update quota team.",
            "  max_sends_per_s: 100 -> 200",
            "update queue team.orders",
            "  lease_ms: 120000 -> 60000",
            "update subscription team.events/team.orders",
            "  header_equals: {\"port\":\"Hamburg\"} -> {\"port\":\"Bremen\"}");
    assertThat(http.get("/v1/topics/team.events").body()).contains("Bremen");
  }

  @Test
  void descriptionsOfTheClusterAreAValidFile() throws IOException {
    applyCatalog(
        "{'queues': [{'name': 'own.a'}], 'quotas': [{'prefix': 'own.', 'max_queues': 9}],"
            + " 'topics': [{'name': 'own.t', 'subscriptions': [{'queue': 'own.a'}]}]}");
    String queue = http.get("/v1/queues/own.a").body();
    String catalog =
        "{'queues': [%s], 'topics': [%s], 'quotas': %s}"
            .formatted(
                queue,
                http.get("/v1/topics/own.t").body(),
                http.get("/v1/quotas").expectSuccess().get("quotas"));
    assertThat(applyCatalog(catalog)).isEqualTo(new Result(0, "", "Changes made: 0\n"));

    // Each setting of a new queue is reported under the name that the file gives it.
    assertThat(
            applyCatalog("{'queues': [%s]}".formatted(queue.replace("own.a", "own.b")))
                .output()
                .lines()
                .skip(1))
        .hasSizeGreaterThan(10)
        .allSatisfy(line -> assertThat(queue).contains("\"" + line.strip().split(":")[0] + "\""));
  }

  @Test
  void putAcceptsTheOutputOfGet() {
    http.put("/v1/queues/dead", "").expectSuccess();
    http.put("/v1/queues/saved", "{'max_attempts': 3}").expectSuccess();
    String description = http.get("/v1/queues/saved").body();
    http.sendGuarded("PUT", "/v1/queues/saved", "{'max_attempts': 4, 'dead_letter_queue': 'dead'}")
        .expectSuccess();

    assertThat(http.sendGuarded("PUT", "/v1/queues/saved", "{'dead_letter_queue': null}").body())
        .contains("\"dead_letter_queue\":\"dead\"");
    http.sendGuarded("PUT", "/v1/queues/saved", description).expectSuccess();
    assertThat(http.get("/v1/queues/saved").body()).isEqualTo(description);
    assertThat(http.put("/v1/queues/copy", description).body())
        .contains("\"name\":\"copy\"", "\"max_attempts\":3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'name': 'b', 'lease': 1} | line 2: unknown field "lease"
          {'name': 'first'} | queue "first" occurs twice
          {'lease_ms': 100} | a queue has no "name" field
          {'name': 'a b'} | must have 1 to 200 characters
          {'name': 'b', 'dead_letter_queue': 'absent'} | "absent", which is neither in the file
          {'name': | line 2: invalid JSON
          """)
  void invalidFileChangesNothing(String secondQueue, String cause) throws IOException {
    Result result = applyCatalog("{'queues': [{'name': 'first'},\n" + secondQueue + "]}");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.error()).contains(cause);
    assertThat(http.get("/v1/queues/first").status()).isEqualTo(404);
  }

  @Test
  void refusedChangeIsNamedAfterThoseThatWereMade() throws IOException {
    Result result =
        applyCatalog("{'queues': [{'name': 'made'}, {'name': 'short', 'lease_ms': 1}]}", "--json");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output())
        .isEqualTo("{\"action\":\"create\",\"kind\":\"queue\",\"name\":\"made\",\"changes\":{}}\n");
    assertThat(result.error()).contains("stopped at queue \"short\"", "lease_ms");
  }

  @Test
  void runThatStopsLeavesNoTtlWithoutItsDeadLetterQueue() throws IOException {
    applyCatalog("{'queues': [{'name': 'stop.orders'}]}");

    Result result =
        applyCatalog(
            """
            {'queues': [{'name': 'stop.orders', 'message_ttl_ms': '1s', 'dead_letter_queue': 'stop.dead'},
                        {'name': 'stop.dead', 'lease_ms': 1}]}
            """);

    assertThat(result.error()).contains("stopped at queue \"stop.dead\"");
    assertThat(http.get("/v1/queues/stop.orders").body()).contains("\"message_ttl_ms\":0");
  }

  @Test
  void cycleOfNewDeadLetterQueuesStartsWithDefaultSettings() throws IOException {
    Result result =
        applyCatalog(
            """
            {'queues': [{'name': 'cycle.a', 'message_ttl_ms': '1s', 'dead_letter_queue': 'cycle.b'},
                        {'name': 'cycle.b', 'message_ttl_ms': '2s', 'dead_letter_queue': 'cycle.a'}]}
            """);

    assertThat(result.exitCode()).isZero();
    assertThat(result.output().lines())
        .containsExactly(
            "create queue cycle.a",
            "create queue cycle.b",
            "  dead_letter_queue: \"cycle.a\"",
            "  message_ttl_ms: 2000",
            "update queue cycle.a",
            "  dead_letter_queue: null -> \"cycle.b\"",
            "  message_ttl_ms: null -> 1000");
  }

  @Test
  void formerDeadLetterQueueGetsItsTtlAfterItsSourceHasLeftIt() throws IOException {
    applyCatalog(
        "{'queues': [{'name': 'move.old'}, {'name': 'move.in', 'dead_letter_queue': 'move.old'}]}");

    Result result =
        applyCatalog(
            """
            {'queues': [{'name': 'move.old', 'message_ttl_ms': '1s'},
                        {'name': 'move.in', 'dead_letter_queue': 'move.new'}, {'name': 'move.new'}]}
            """);

    assertThat(result.output().lines().filter(line -> !line.startsWith(" ")))
        .containsExactly("create queue move.new", "update queue move.in", "update queue move.old");
  }

  @Test
  void orderFollowsAChainThroughAQueueOutsideTheFile() throws IOException {
    applyCatalog(
        """
        {'queues': [{'name': 'far.a', 'dead_letter_queue': 'far.b'}, {'name': 'far.c', 'message_ttl_ms': '1s'},
                    {'name': 'far.b', 'dead_letter_queue': 'far.c', 'message_ttl_ms': '1s'}]}
        """);

    Result result =
        applyCatalog(
            "{'queues': [{'name': 'far.a', 'message_ttl_ms': '1s'}, {'name': 'far.c', 'message_ttl_ms': 0}]}");

    assertThat(result.output()).containsSubsequence("update queue far.c", "update queue far.a");
  }

  @Test
  void queueGetsItsTtlOnlyAfterItsTopicRoutesMessagesElsewhere() throws IOException {
    applyCatalog(
        """
        {'queues': [{'name': 'route.old'}],
         'topics': [{'name': 'route.t', 'subscriptions': [{'queue': 'route.old'}]}]}
        """);

    Result result =
        applyCatalog(
            """
            {'queues': [{'name': 'route.old', 'message_ttl_ms': '1s'}, {'name': 'route.new', 'message_ttl_ms': '1h'}],
             'topics': [{'name': 'route.t', 'subscriptions': [
                {'queue': 'route.old', 'header_equals': {'type': 'debug'}}, {'queue': 'route.new'}]}]}
            """);

    assertThat(result.output())
        .containsSubsequence(
            "create queue route.new",
            "update subscription route.t/route.old",
            "update queue route.old");
  }

  @Test
  void queueGetsFewerAttemptsOnlyAfterItsTopicRoutesMessagesElsewhere() throws IOException {
    String template =
        """
        {'queues': [{'name': 'few.dead', 'message_ttl_ms': '2s'}, {'name': 'few.other'},
                    {'name': 'few.in', 'dead_letter_queue': 'few.dead', 'max_attempts': %d}],
         'topics': [{'name': 'few.t', 'subscriptions': [
            {'queue': 'few.in', 'header_equals': {'type': '%s'}},
            {'queue': 'few.other', 'header_equals': {'type': '%s'}}]}]}
        """;
    applyCatalog(template.formatted(10, "order", "debug"));

    Result result = applyCatalog(template.formatted(1, "debug", "order"));

    assertThat(result.output())
        .containsSubsequence("update subscription few.t/few.in", "update queue few.in");
  }

  @Test
  void queueThatGainsAndLosesMessagesKeepsBothWhileItsTopicChanges() throws IOException {
    String template =
        """
        {'queues': [{'name': 'both.dead', 'message_ttl_ms': '2s'}, {'name': 'both.other'}, {'name': 'both.in', %s}],
         'topics': [{'name': 'both.t', 'subscriptions': [
            {'queue': 'both.in', 'header_equals': {'type': '%s'}},
            {'queue': 'both.other', 'header_equals': {'type': '%s'}}]}]}
        """;
    applyCatalog(
        template.formatted(
            "'dead_letter_queue': 'both.dead', 'max_attempts': 1", "debug", "order"));

    Result result =
        applyCatalog(
            template.formatted(
                "'dead_letter_queue': '', 'max_attempts': 10, 'message_ttl_ms': '1h'",
                "order",
                "debug"));

    assertThat(result.output().lines().filter(line -> !line.contains("header_equals")))
        .containsExactly(
            "update queue both.in",
            "  max_attempts: 1 -> 10",
            "  dead_letter_queue: \"both.dead\" -> \"\"",
            "update subscription both.t/both.in",
            "update subscription both.t/both.other",
            "update queue both.in",
            "  message_ttl_ms: 0 -> 3600000");
  }

  @Test
  void fileWithoutASafeOrderChangesNothingButItsPartsApply() throws IOException {
    String topics =
        """
        'topics': [{'name': 'mixed.t', 'subscriptions': [{'queue': 'mixed.in', 'header_equals': {'type': '%s'}}]}]
        """;
    applyCatalog(
        "{'queues': [{'name': 'mixed.in', 'message_ttl_ms': '1h'}], %s}"
            .formatted(topics.formatted("old")));
    String queues =
        """
        'queues': [{'name': 'mixed.dead', 'message_ttl_ms': '1m'}, {'name': 'mixed.in', 'dead_letter_queue': 'mixed.dead'}]
        """;
    String catalog = "{%s, %s}".formatted(queues, topics.formatted("new"));

    assertThat(applyCatalog(catalog).error()).contains("\"mixed.in\"", "one at a time");
    assertThat(http.get("/v1/queues/mixed.dead").status()).isEqualTo(404);
    assertThat(applyCatalog("{%s}".formatted(queues)).exitCode()).isZero();
    assertThat(applyCatalog(catalog).error()).isEqualTo("Changes made: 1\n");
  }

  @Test
  void filterStaysIfOmittedAndIsNarrowedAfterNewSubscriptions() throws IOException {
    String template =
        "{'queues': [{'name': 'sub.a'}, {'name': 'sub.b'}],"
            + " 'topics': [{'name': 'sub.t', 'subscriptions': [%s]}]}";
    applyCatalog(template.formatted("{'queue': 'sub.a', 'header_equals': {'type': 'x'}}"));

    assertThat(applyCatalog(template.formatted("{'queue': 'sub.a'}")).output()).isEmpty();
    assertThat(
            applyCatalog(
                    template.formatted(
                        "{'queue': 'sub.a', 'header_equals': {'type': 'y'}}, {'queue': 'sub.b'}"))
                .output())
        .containsSubsequence("create subscription sub.t/sub.b", "update subscription sub.t/sub.a");
    assertThat(applyCatalog(template.formatted("{'queue': 'sub.a', 'header_equals': {}}")).output())
        .contains("header_equals: {\"type\":\"y\"} -> {}");
  }

  @Test
  void filtersOfOneTopicChangeTogetherOrNotAtAll() throws IOException {
    String template =
        """
        {'queues': [{'name': 'swap.a'}, {'name': 'swap.b'}],
         'topics': [{'name': 'swap.t', 'subscriptions': [
            {'queue': 'swap.a', 'header_equals': {'type': '%s'}},
            {'queue': 'swap.b', 'header_equals': {'type': '%s'}}]}]}
        """;
    applyCatalog(template.formatted("arrived", "docked"));
    String description = http.get("/v1/topics/swap.t").body();

    Result refused = applyCatalog(template.formatted("docked", "x".repeat(10_000)));

    assertThat(refused.error()).contains("header_equals size in bytes");
    assertThat(http.get("/v1/topics/swap.t").body()).isEqualTo(description);
    assertThat(applyCatalog(template.formatted("docked", "arrived")).error())
        .isEqualTo("Changes made: 2\n");
    assertThat(http.get("/v1/topics/swap.t").body())
        .containsSubsequence("swap.a", "docked", "swap.b", "arrived");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          topic subscribe input.t input.q -H type=a -H type=b | the header "type" twice
          send input.q body -H type=a -H type=b | the header "type" twice
          send input.q body -H type | must be NAME=VALUE
          queue update input.q --message-ttl 6M | can mean minutes or months
          """)
  void ambiguousArgumentIsRefused(String command, String cause) throws IOException {
    applyCatalog("{'queues': [{'name': 'input.q'}], 'topics': [{'name': 'input.t'}]}");

    Result result = runCommand(command);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).contains(cause);
  }

  @Test
  void tokenFileInUtf16IsRefusedWithItsEncoding() throws IOException {
    Path file =
        Files.writeString(directory.resolve("token"), "secret\r\n", StandardCharsets.UTF_16);

    assertThat(runCommand("queue list --token-file " + file).error()).contains("UTF-16");
  }

  /** In {@code catalog}, single quotes stand for double quotes. */
  private Result applyCatalog(String catalog, String... flags) throws IOException {
    Path file = Files.writeString(directory.resolve("catalog.json"), catalog.replace('\'', '"'));
    return runCommand("queue apply %s %s".formatted(file, String.join(" ", flags)).strip());
  }

  private static Result runCommand(String arguments) {
    String command = arguments + " --bootstrap " + cluster.getBootstrap();
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        Tiller.createCommandLine(arguments.split(" ")[0])
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(command.split(" "));
    return new Result(exitCode, output.toString(), error.toString());
  }
}
