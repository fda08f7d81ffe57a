package dev.tiller.cli.bench.interfaces;

import dev.tiller.cli.Tiller;
import dev.tiller.cli.security.SecurityFiles;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Times each interface on one cluster. A trial fills a new queue, drains it and verifies it. */
final class InterfaceTrials implements AutoCloseable {
  /** A trial of one message at a time has this many times fewer messages. */
  private static final int SEQUENTIAL_DIVISOR = 50;

  private interface Step {
    void run() throws InterruptedException, ExecutionException;
  }

  private final LocalCluster cluster;
  private final @Nullable SecurityFiles security;
  private final TillerClient client;
  private final JavaLoad javaLoad;
  private final HttpLoad httpLoad;

  InterfaceTrials(LocalCluster cluster, @Nullable SecurityFiles security) throws IOException {
    this.cluster = cluster;
    this.security = security;
    client = cluster.createClientBuilder().build();
    javaLoad = new JavaLoad(client);
    httpLoad = new HttpLoad(cluster, security);
    // A split would favor whichever trials follow it.
    client.getAdminClient().setBalancingEnabled(false).join();
  }

  /** Runs each trial once, and returns the messages per second by operation. */
  Map<String, Long> runTrials(int messageCount, int bodyBytes)
      throws IOException, InterruptedException, ExecutionException {
    Map<String, Long> rates = new TreeMap<>();
    for (boolean sequential : List.of(false, true)) {
      int count = sequential ? Math.max(1, messageCount / SEQUENTIAL_DIVISOR) : messageCount;
      String suffix = sequential ? ", one at a time" : "";
      MessageSet javaMessages = createQueue(count, bodyBytes, sequential);
      rates.put(
          "send: Java" + suffix,
          measureRate(javaMessages, () -> javaLoad.sendMessages(javaMessages)));
      rates.put(
          "consume: Java" + suffix,
          measureRate(javaMessages, () -> javaLoad.consumeMessages(javaMessages)));
      verifyOutcome(javaMessages);

      MessageSet httpMessages = createQueue(count, bodyBytes, sequential);
      rates.put(
          "send: HTTP" + suffix,
          measureRate(httpMessages, () -> httpLoad.sendMessages(httpMessages)));
      rates.put(
          "consume: HTTP" + suffix,
          measureRate(httpMessages, () -> httpLoad.consumeMessages(httpMessages, !sequential)));
      verifyOutcome(httpMessages);
    }

    MessageSet cliMessages = createQueue(messageCount, bodyBytes, false);
    String[] command = buildSendCommand(writeJsonLines(cliMessages));
    rates.put("send: CLI", measureRate(cliMessages, () -> ChildProcess.runUtility(command)));
    rates.put(
        "consume: HTTP, single commits",
        measureRate(cliMessages, () -> httpLoad.consumeMessages(cliMessages, false)));
    verifyOutcome(cliMessages);
    return rates;
  }

  @Override
  public void close() {
    httpLoad.close();
    client.close();
  }

  private void verifyOutcome(MessageSet messages) {
    messages.verifyOutcome(
        client.getAdminClient().getMessageAdmin().getQueueStats(messages.getQueue()).join());
  }

  private MessageSet createQueue(int messageCount, int bodyBytes, boolean sequential) {
    MessageSet messages = new MessageSet(messageCount, bodyBytes, sequential);
    client.getAdminClient().createQueue(messages.getQueue(), QueueOptions.DEFAULT).join();
    return messages;
  }

  private Path writeJsonLines(MessageSet messages) throws IOException {
    Path file = cluster.getDirectory().resolve("messages.jsonl");
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      for (int index = 0; index < messages.getMessageCount(); index++) {
        writer.append(messages.formatJson(index)).append('\n');
      }
    }
    return file;
  }

  private String[] buildSendCommand(Path file) {
    List<String> arguments =
        new ArrayList<>(
            List.of("send", "--jsonl", file.toString(), "--bootstrap", cluster.getBootstrap()));
    if (security != null) {
      arguments.addAll(
          List.of(
              "--tls-ca=" + security.getCaFile(), "--token-file=" + security.getRootTokenFile()));
    }
    return ChildProcess.buildJavaCommand(List.of("-Xmx1g"), Tiller.class.getName(), arguments)
        .toArray(String[]::new);
  }

  private static long measureRate(MessageSet messages, Step step)
      throws InterruptedException, ExecutionException {
    long startNs = System.nanoTime();
    step.run();
    return Math.round(messages.getMessageCount() * 1e9 / (System.nanoTime() - startNs));
  }
}
