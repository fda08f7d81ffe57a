package dev.tiller.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.NamedProducer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command exits with 0 only if it did its work, and a refused command has no effect. */
@ExtendWith(SharedCluster.class)
class CommandResultTest {
  private final String queue = "command-" + UUID.randomUUID();
  private final StringWriter output = new StringWriter();
  @TempDir private Path directory;
  private String bootstrap;
  private TillerClient client;

  @BeforeEach
  void createQueue(LocalCluster cluster) {
    bootstrap = cluster.getBootstrap();
    client = TillerClient.builder(bootstrap).requestTimeout(Duration.ofMinutes(1)).build();
    client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-high priority", "-VAT refund", "-h", "--version"})
  void bodyThatResemblesTheHelpOptionIsSentOnlyAfterTheDelimiter(String body) {
    assertThat(runCommand("send", queue, body)).isEqualTo(2);
    assertThat(output.toString()).contains("after --");

    assertThat(runCommand("send", "-b", bootstrap, queue, "--", body)).isZero();
    assertThat(client.getAdminClient().getMessageAdmin().peekMessages(queue, null, 2).join())
        .map(message -> new String(message.body(), UTF_8))
        .containsExactly(body);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-high", "-V", "--json", "--", "-x=y", "plain"})
  void keyThatResemblesAnOptionIsAcceptedAfterAnEqualsSign(String key) {
    assertThat(runCommand("send", "-b", bootstrap, queue, "--key=" + key, "first")).isZero();
    assertThat(runCommand("send", "-b", bootstrap, queue, "-k=" + key, "second")).isZero();
    assertThat(client.getAdminClient().getMessageAdmin().peekMessages(queue, key, 3).join())
        .hasSize(2);

    assertThat(runCommand("queue", "peek", "-b", bootstrap, queue, "--key=" + key)).isZero();
    assertThat(runCommand("queue", "keys", "-b", bootstrap, queue, "--key=" + key)).isZero();
    assertThat(runCommand("queue", "retry", "-b", bootstrap, queue, "--key=" + key)).isOne();
    assertThat(output.toString()).contains("second", "key " + key + " is READY");
  }

  @Test
  void keyOptionWithoutAValueDoesNotConsumeTheNextOption() {
    assertThat(runCommand("send", "--bootstrap=" + bootstrap, queue, "--key", "--json", "body"))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--help", "-V", "send -h", "queue create --help", "help send"})
  void helpAloneSucceeds(String arguments) {
    assertThat(runCommand(arguments.split(" "))).isZero();
    assertThat(output.toString()).contains("tiller");
  }

  @ParameterizedTest
  @CsvSource({
    "QUEUE body --key LONG_KEY, key",
    "QUEUE body --first-sequence 0, sequence",
    "QUEUE --body-file DIRECTORY/absent, absent",
    "QUEUE --jsonl DIRECTORY/absent, absent",
    "absent body, QUEUE_NOT_FOUND",
    "absent --jsonl DIRECTORY/lines, QUEUE_NOT_FOUND"
  })
  void refusedSendDoesNotFenceTheRunningProducer(String arguments, String cause)
      throws IOException {
    Files.writeString(directory.resolve("lines"), "{\"body\":\"a\"}\n");
    try (NamedProducer producer = client.openProducer(queue)) {
      String command =
          ("send -b " + bootstrap + " --producer QUEUE " + arguments)
              .replaceAll("\\bQUEUE\\b", queue)
              .replace("LONG_KEY", "k".repeat(2000))
              .replace("DIRECTORY", directory.toString());

      assertThat(runCommand(command.split(" "))).isNotZero();

      assertThat(output.toString()).contains(cause);
      assertThat(producer.send(queue, "key", new byte[0]).join().sequence()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"queue peek QUEUE", "receive QUEUE --commit --wait 1m"})
  void commandFailsIfItsOutputIsNotWritten(String arguments) throws Exception {
    assertThat(runCommand("send", "-b", bootstrap, queue, "body")).isZero();

    assertThat(runProcess(arguments.replace("QUEUE", queue), new File("/dev/full"))).isEqualTo(1);

    assertThat(directory.resolve("error")).content().contains("standard output");
    assertThat(client.getAdminClient().getMessageAdmin().peekMessages(queue, null, 1).join())
        .hasSize(1);
  }

  @Test
  void printsUtf8ToATerminalWithAnotherEncoding() throws Exception {
    assertThat(runCommand("send", "-b", bootstrap, queue, "東京 Grüße")).isZero();
    Path outputFile = directory.resolve("output");

    assertThat(runProcess("receive " + queue + " --commit --wait 1m", outputFile.toFile()))
        .isZero();

    assertThat(outputFile).content(UTF_8).contains("東京 Grüße");
  }

  @Test
  void redriveFailsIfItSkipsALeasedMessage() {
    String targetQueue = queue + "-target";
    client.getAdminClient().createQueue(targetQueue, QueueOptions.DEFAULT).join();
    sendAndLeaseMessage("leased");
    client.openProducer().send(queue, "ready", new byte[0]).join();

    assertThat(runCommand("queue", "redrive", "-b", bootstrap, queue, "--to", targetQueue))
        .isEqualTo(1);

    assertThat(output.toString()).contains("Messages moved: 1", "Messages skipped: 1", "leased");
  }

  /** Repeats two concurrent commands until both have listed the same key. */
  @ParameterizedTest
  @ValueSource(strings = {"retry", "discard --yes"})
  void bulkRepairFailsIfItSkipsAKey(String action) {
    String[] arguments = "queue %s %s --all -b %s".formatted(action, queue, bootstrap).split(" ");
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              client.getAdminClient().getMessageAdmin().purgeQueue(queue, count -> {}).join();
              client.getLowLevelClient().park(sendAndLeaseMessage("key"), "failed").join();
              FutureTask<Integer> otherCommand = new FutureTask<>(() -> runCommand(arguments));
              new Thread(otherCommand).start();
              int failureCount = runCommand(arguments) + otherCommand.get();

              boolean skipped = output.toString().contains("changed meanwhile");
              assertThat(failureCount).as("%s", output).isEqualTo(skipped ? 1 : 0);
              return skipped;
            });
  }

  @Test
  void commitWithAnEmptyOutputIsRefused() {
    String lease = sendAndLeaseMessage("key");

    assertThat(runCommand("lease", "commit", "-b", bootstrap, "--output", "", "--", lease))
        .isEqualTo(2);

    assertThat(output.toString()).contains("--output is empty");
    assertThat(client.getAdminClient().getMessageAdmin().getQueueStats(queue).join().leased())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"keys", "peek"})
  void similarKeysArePrintedDifferently(String command) {
    String tagCharacter = Character.toString(0xe0041);
    for (String key :
        List.of(
            "a b",
            "a b ",
            "a  b",
            "a\nb",
            "a\\nb",
            "a\\u000ab",
            "CORP\\alice",
            "CORP\\\\alice",
            "CORP\\user",
            "\ufeffa",
            tagCharacter,
            "-")) {
      client.openProducer().send(queue, key, new byte[0]).join();
    }

    assertThat(runCommand("queue", command, "-b", bootstrap, queue, "--max=20")).isZero();

    assertThat(output.toString().split("\\R| {2,}"))
        .contains(
            "a b",
            "a b\\u0020",
            "a\\u0020\\u0020b",
            "a\\nb",
            "a\\u000ab",
            "a\\u005cu000ab",
            "CORP\\alice",
            "CORP\\\\alice",
            "CORP\\user",
            "\\ufeffa",
            "\\udb40\\udc41",
            "\\u002d");
  }

  private String sendAndLeaseMessage(String key) {
    client.openProducer().send(queue, key, new byte[0]).join();
    ReceiveOptions options =
        ReceiveOptions.DEFAULT
            .withWaitTime(Duration.ofMinutes(1))
            .withLeaseDuration(Duration.ofMinutes(10));
    return client.getLowLevelClient().receive(queue, options).join().get(0).lease();
  }

  private int runCommand(String... arguments) {
    return Tiller.createCommandLine(arguments[0])
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(arguments);
  }

  /** The JVM sets {@code sun.stdout.encoding} like this on a terminal in the C locale. */
  private int runProcess(String arguments, File outputFile) throws Exception {
    List<String> allArguments = new ArrayList<>(List.of(arguments.split(" ")));
    allArguments.addAll(List.of("--bootstrap", bootstrap, "--timeout", "1m"));
    return new ProcessBuilder(
            ChildProcess.buildJavaCommand(
                List.of("-Dsun.stdout.encoding=US-ASCII"), Tiller.class.getName(), allArguments))
        .redirectOutput(outputFile)
        .redirectError(directory.resolve("error").toFile())
        .start()
        .waitFor();
  }
}
