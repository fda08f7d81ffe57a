package dev.tiller.cli.bench.interfaces;

import dev.tiller.cli.Tiller;
import dev.tiller.cli.security.SecurityFiles;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.verifier.cluster.ChildProcess;
import dev.tiller.verifier.cluster.LocalCluster;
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
    MessageSet first = createQueue(messageCount, bodyBytes);
    rates.put("send: Java", measureRate(first, () -> javaLoad.sendMessages(first)));
    rates.put("consume: Java", measureRate(first, () -> javaLoad.consumeMessages(first)));

    MessageSet second = createQueue(messageCount, bodyBytes);
    rates.put("send: HTTP", measureRate(second, () -> httpLoad.sendMessages(second)));
    rates.put(
        "consume: HTTP, batched commits",
        measureRate(second, () -> httpLoad.consumeMessages(second, true)));

    MessageSet third = createQueue(messageCount, bodyBytes);
    String[] command = buildSendCommand(writeJsonLines(third));
    rates.put("send: CLI", measureRate(third, () -> ChildProcess.runUtility(command)));
    rates.put(
        "consume: HTTP, single commits",
        measureRate(third, () -> httpLoad.consumeMessages(third, false)));

    for (MessageSet messages : List.of(first, second, third)) {
      messages.verifyOutcome(
          client.getAdminClient().getMessageAdmin().getQueueStats(messages.getQueue()).join());
    }
    return rates;
  }

  @Override
  public void close() {
    httpLoad.close();
    client.close();
  }

  private MessageSet createQueue(int messageCount, int bodyBytes) {
    MessageSet messages = new MessageSet(messageCount, bodyBytes);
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
