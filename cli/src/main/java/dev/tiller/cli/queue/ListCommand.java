package dev.tiller.cli.queue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.Table;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueuePage;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.gateway.json.JsonOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code tiller queue list} command. */
@Command(
    name = "list",
    aliases = "ls",
    description = "List queues in order of name.",
    footer = {
      "  tiller queue list --prefix billing.",
      "  tiller queue list --contains eu-west --names"
    })
final class ListCommand extends ClientCommand {
  private static final int PAGE_SIZE = 10_000;
  private static final int MAX_CONCURRENT_READS = 2000;

  private record CountedQueue(QueueInfo info, QueueStats stats) {}

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names that start with this.")
  private String namePrefix = "";

  @Option(
      names = "--contains",
      paramLabel = "TEXT",
      description = "Only names that contain this, in any case.")
  private String nameContains = "";

  @Option(names = "--names", description = "Print only the names, one per line.")
  private boolean namesOnly;

  @Option(
      names = "--counts",
      description = "Read each queue's message counts, and list the deepest first.")
  private boolean includeCounts;

  @Option(names = "--parked", description = "Like --counts, but only queues with parked keys.")
  private boolean parkedOnly;

  @Override
  protected void runCommand(TillerClient client) {
    List<QueueInfo> queues = readAllPages(client.getAdminClient());
    if (includeCounts || parkedOnly) {
      printCounts(readCounts(client.getAdminClient().getMessageAdmin(), queues));
    } else if (isJson()) {
      printJson(Map.of("queues", queues.stream().map(JsonOutput::toJson).toList()));
    } else if (namesOnly) {
      queues.forEach(queue -> printLine(queue.name()));
    } else {
      printSettings(queues);
    }
  }

  private List<QueueInfo> readAllPages(AdminClient admin) {
    List<QueueInfo> queues = new ArrayList<>();
    String pageAfter = "";
    while (pageAfter != null) {
      QueuePage page =
          admin.listQueues(new QueueQuery(namePrefix, nameContains, pageAfter, PAGE_SIZE)).join();
      queues.addAll(page.queues());
      pageAfter = page.nextPageAfter();
    }
    return queues;
  }

  private List<CountedQueue> readCounts(MessageAdmin admin, List<QueueInfo> queues) {
    List<CountedQueue> counted = new ArrayList<>();
    for (int start = 0; start < queues.size(); start += MAX_CONCURRENT_READS) {
      queues.subList(start, Math.min(queues.size(), start + MAX_CONCURRENT_READS)).stream()
          .map(
              queue ->
                  admin
                      .findQueueStats(queue.name())
                      .thenApply(result -> result.map(stats -> new CountedQueue(queue, stats))))
          .toList()
          .forEach(read -> read.join().ifPresent(counted::add));
      reportProgress(() -> "Read " + counted.size() + " of " + queues.size() + " queues.");
    }
    counted.removeIf(queue -> parkedOnly && queue.stats().parkedKeys() == 0);
    counted.sort(Comparator.comparingLong(queue -> -queue.stats().ready()));
    return counted;
  }

  private void printCounts(List<CountedQueue> queues) {
    if (namesOnly && !isJson()) {
      queues.forEach(queue -> printLine(queue.info().name()));
      return;
    }
    Table table =
        new Table()
            .addRow("QUEUE", "READY", "LEASED", "DELAYED", "PARKED KEYS", "OLDEST", "WORKERS");
    List<ObjectNode> objects = new ArrayList<>();
    for (CountedQueue queue : queues) {
      QueueStats stats = queue.stats();
      objects.add(JsonOutput.toJson(queue.info()).setAll(JsonOutput.toObject(stats)));
      table.addRow(
          queue.info().name(),
          stats.ready(),
          stats.leased(),
          stats.delayed(),
          stats.parkedKeys(),
          Durations.formatRounded(stats.oldestAge()),
          stats.workers());
    }
    printResult(Map.of("queues", objects), table);
  }

  private void printSettings(List<QueueInfo> queues) {
    Table table =
        new Table().addRow("QUEUE", "SHARDS", "LEASE", "MAX ATTEMPTS", "DEAD-LETTER QUEUE");
    for (QueueInfo queue : queues) {
      table.addRow(
          queue.name(),
          queue.shardCount(),
          Durations.formatExact(queue.leaseDuration()),
          queue.maxAttempts() == 0 ? null : queue.maxAttempts(),
          queue.deadLetterQueue());
    }
    printTable(table);
  }
}
