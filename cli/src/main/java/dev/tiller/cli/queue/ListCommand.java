package dev.tiller.cli.queue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.Table;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOrder;
import dev.tiller.client.admin.QueuePage;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.client.admin.QueueRanking;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RankedQueue;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.gateway.json.JsonOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code tiller queue list} command. */
@Command(
    name = "list",
    aliases = "ls",
    description =
        "List queues in order of name, or find the deepest, oldest, busiest or parked ones.",
    footer = {
      "  tiller queue list --prefix billing.",
      "  tiller queue list --sort age --max 10",
      "  tiller queue list --contains eu-west --names"
    })
final class ListCommand extends ClientCommand {
  private static final int PAGE_SIZE = 10_000;
  private static final int MAX_CONCURRENT_READS = 2000;

  private static final int DEFAULT_RANKED_COUNT = 20;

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
      description = "Read every queue's counts, and list the deepest first. --sort is faster.")
  private boolean includeCounts;

  @Option(
      names = "--sort",
      paramLabel = "ORDER",
      description =
          "List the highest queues by depth (ready messages), age (of the oldest message), parked (keys), rate or dead_letters.")
  private @Nullable QueueOrder order;

  @Option(names = "--parked", description = "The same as --sort parked --max 1000.")
  private boolean parkedOnly;

  @Option(
      names = {"-n", "--max"},
      paramLabel = "COUNT",
      description = "The most queues that --sort lists, up to 1000. Default: 20.")
  private @Nullable Integer maxCount;

  @Override
  protected void runCommand(TillerClient client) {
    if (parkedOnly && order != null && order != QueueOrder.PARKED) {
      throw createUsageError("--parked cannot be combined with another --sort");
    }
    if (parkedOnly) {
      printRanking(client.getAdminClient(), QueueOrder.PARKED, RankingQuery.MAX_COUNT);
    } else if (order != null) {
      printRanking(client.getAdminClient(), order, DEFAULT_RANKED_COUNT);
    } else if (maxCount != null) {
      throw createUsageError("--max needs --sort or --parked");
    } else {
      printAllQueues(client);
    }
  }

  private void printRanking(AdminClient admin, QueueOrder rankingOrder, int defaultCount) {
    RankingQuery query =
        new RankingQuery(
            rankingOrder,
            namePrefix,
            nameContains,
            Objects.requireNonNullElse(maxCount, defaultCount));
    QueueRanking ranking = admin.getMessageAdmin().rankQueues(query).join();
    List<RankedQueue> queues = ranking.queues();
    printCounts(queues, admin::getQueue);
    if (!ranking.complete()) {
      throw new TillerException(
          ErrorCode.UNAVAILABLE,
          "the queues of a shard that did not answer are missing; see 'tiller cluster status'");
    }
    if (queues.size() == query.maxCount()) {
      printNotice(
          "Only the first "
              + queues.size()
              + " queues are listed; change --max or --prefix for others.");
    }
  }

  private void printAllQueues(TillerClient client) {
    List<QueueInfo> queues = readAllPages(client.getAdminClient());
    if (includeCounts) {
      Map<String, QueueInfo> queuesByName = Maps.uniqueIndex(queues, QueueInfo::name);
      printCounts(
          readCounts(client.getAdminClient().getMessageAdmin(), queues),
          name -> CompletableFuture.completedFuture(queuesByName.get(name)));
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

  private List<RankedQueue> readCounts(MessageAdmin admin, List<QueueInfo> queues) {
    List<RankedQueue> counted = new ArrayList<>();
    for (int start = 0; start < queues.size(); start += MAX_CONCURRENT_READS) {
      queues.subList(start, Math.min(queues.size(), start + MAX_CONCURRENT_READS)).stream()
          .map(
              queue ->
                  admin
                      .findQueueStats(queue.name())
                      .thenApply(
                          result -> result.map(stats -> new RankedQueue(queue.name(), stats))))
          .toList()
          .forEach(read -> read.join().ifPresent(counted::add));
      reportProgress(() -> "Read " + counted.size() + " of " + queues.size() + " queues.");
    }

    counted.sort(Comparator.comparingLong(queue -> -queue.stats().ready()));
    return counted;
  }

  private void printCounts(
      List<RankedQueue> queues, Function<String, CompletableFuture<QueueInfo>> settingsReader) {
    if (isJson()) {
      List<CompletableFuture<ObjectNode>> objects =
          queues.stream()
              .map(
                  queue ->
                      settingsReader
                          .apply(queue.name())
                          .<ObjectNode>thenApply(
                              info ->
                                  JsonOutput.toJson(info)
                                      .setAll(JsonOutput.toObject(queue.stats()))))
              .toList();
      printJson(Map.of("queues", objects.stream().map(CompletableFuture::join).toList()));
      return;
    }
    if (namesOnly) {
      queues.forEach(queue -> printLine(queue.name()));
      return;
    }
    Table table =
        new Table()
            .addRow("QUEUE", "READY", "LEASED", "DELAYED", "PARKED KEYS", "OLDEST", "WORKERS");

    for (RankedQueue queue : queues) {
      QueueStats stats = queue.stats();

      table.addRow(
          queue.name(),
          stats.ready(),
          stats.leased(),
          stats.delayed(),
          stats.parkedKeys(),
          QueueFormats.formatOldestAge(stats),
          stats.workers());
    }
    printTable(table);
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
