package dev.tiller.cli.message;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.Table;
import dev.tiller.cli.common.TerminalText;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller receive} command. */
@Command(
    name = "receive",
    description = {
      "Lease messages and print them.",
      "Without --commit, a message is delivered again when its lease expires, unless 'tiller lease commit' acknowledges it. To look without leasing, use 'tiller queue peek'."
    },
    footer = {
      "  tiller receive dispatch --wait 10s",
      "  tiller receive dispatch --max 100000 --commit --json > drained.jsonl"
    })
public final class ReceiveCommand extends ClientCommand {
  /** Bounds the memory of one receive, and the time between a lease and its commit. */
  private static final int MAX_MESSAGES_PER_RECEIVE = 250;

  @Parameters(paramLabel = "QUEUE", description = "The queue to receive from.")
  private String queue = "";

  @Option(
      names = {"-n", "--max"},
      paramLabel = "COUNT",
      description = "Stop after this many messages, or when none is ready. Default: 1.")
  private long maxCount = 1;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "How long to wait whenever no message is ready. Default: 0.")
  private Duration waitTime = Duration.ZERO;

  @Option(
      names = "--lease",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "The lease duration. Default: the queue's setting.")
  private Duration leaseDuration = Duration.ZERO;

  @Option(names = "--commit", description = "Acknowledge each message after printing it.")
  private boolean commit;

  @Override
  protected void runCommand(TillerClient client) throws IOException {
    if (maxCount < 1) {
      throw createUsageError("--max is " + maxCount + " but must be at least 1");
    }
    LowLevelClient operations = client.getLowLevelClient();
    long receivedCount = 0;
    Set<String> leasedIds = new HashSet<>();
    while (receivedCount < maxCount) {
      int batchSize = (int) Math.min(maxCount - receivedCount, MAX_MESSAGES_PER_RECEIVE);
      List<Delivery> deliveries =
          operations
              .receive(queue, new ReceiveOptions(batchSize, waitTime, leaseDuration, 1))
              .join();
      if (deliveries.isEmpty()) {
        break;
      }
      List<Delivery> newDeliveries =
          deliveries.stream()
              .filter(delivery -> commit || leasedIds.add(delivery.messageId()))
              .toList();
      newDeliveries.forEach(isJson() ? this::printAsJson : this::printAsText);
      if (commit) {
        commitDeliveries(operations, deliveries);
      }
      receivedCount += newDeliveries.size();
      if (newDeliveries.size() < deliveries.size()) {
        printNotice("Stopped because a printed lease has expired. Raise --lease or lower --wait.");
        break;
      }
    }
    if (receivedCount == 0) {
      printNotice("No message is ready in queue " + queue + ".");
    }
  }

  private void commitDeliveries(LowLevelClient operations, List<Delivery> deliveries)
      throws IOException {
    checkOutput(deliveries.size() + " messages were not committed");
    deliveries.stream()
        .map(delivery -> operations.commit(delivery.lease(), StateChange.KEEP, List.of()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void printAsJson(Delivery delivery) {
    printJson(JsonOutput.toJson(delivery));
  }

  private void printAsText(Delivery delivery) {
    byte[] state = delivery.state();
    Table table =
        new Table()
            .addRow("Message:", delivery.messageId() + " (attempt " + delivery.attempt() + ")")
            .addRow("Key:", TerminalText.escapeKey(delivery.key()));
    if (delivery.timerName() != null) {
      table.addRow("Timer:", delivery.timerName());
    }
    table.addRow("Stored:", delivery.storedAt());
    delivery.headers().forEach((name, value) -> table.addRow("Header:", name + "=" + value));
    table
        .addRow("State:", state == null ? null : TerminalText.describeBytes(state))
        .addRow("Body:", TerminalText.describeBytes(delivery.body()));
    if (!commit) {
      table.addRow("Lease:", delivery.lease());
    }
    printTable(table);
    if (maxCount > 1) {
      printLine("");
    }
  }
}
