package dev.tiller.cli.topic;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.cli.common.HeaderArguments;
import dev.tiller.cli.common.Table;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.admin.TopicInfo;
import dev.tiller.gateway.json.TopicJson;
import dev.tiller.protocol.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller topic} commands. */
@Command(
    name = "topic",
    description = "Create topics, and subscribe queues to them.",
    subcommands = {
      TopicCommand.CreateCommand.class,
      TopicCommand.UpdateCommand.class,
      TopicCommand.ListCommand.class,
      TopicCommand.ShowCommand.class,
      TopicCommand.DeleteCommand.class,
      TopicCommand.SubscribeCommand.class,
      TopicCommand.UnsubscribeCommand.class
    })
public final class TopicCommand {
  private static final String TOPIC_DESCRIPTION = "The name of the topic.";
  private static final String QUEUE_DESCRIPTION = "The queue that gets the copies.";
  private static final String WINDOW_DESCRIPTION =
      "Recognize the repeat of an idempotent send for this long.";

  private TopicCommand() {}

  private static TopicAdmin getAdmin(TillerClient client) {
    return client.getAdminClient().getTopicAdmin();
  }

  private static Table createTable(List<TopicInfo> topics) {
    Table table = new Table().addRow("TOPIC", "SUBSCRIPTIONS", "IDEMPOTENCY WINDOW", "CREATED");
    topics.forEach(
        topic ->
            table.addRow(
                topic.name(),
                topic.subscriptionCount(),
                Durations.formatExact(topic.idempotencyWindow()),
                topic.createdAt()));
    return table;
  }

  private static String formatFilter(Map<String, String> filter) {
    return filter.isEmpty()
        ? "all messages"
        : filter.entrySet().stream()
            .map(header -> header.getKey() + "=" + header.getValue())
            .collect(Collectors.joining(" and ", "the messages with ", ""));
  }

  @Command(
      name = "create",
      aliases = "add",
      description = "Create a topic.",
      footer = "  tiller topic create container-events")
  static final class CreateCommand extends ClientCommand {
    @Parameters(paramLabel = "TOPIC", description = TOPIC_DESCRIPTION)
    private String name = "";

    @Option(
        names = "--idempotency-window",
        paramLabel = "DURATION",
        converter = Durations.class,
        description = WINDOW_DESCRIPTION)
    private @Nullable Duration window;

    @Override
    protected void runCommand(TillerClient client) {
      TopicInfo topic = getAdmin(client).createTopic(name, window).join();
      printResult(TopicJson.formatTopic(topic), createTable(List.of(topic)));
    }
  }

  @Command(
      name = "update",
      description = "Change a topic's setting.",
      footer = "  tiller topic update container-events --idempotency-window 7d")
  static final class UpdateCommand extends ClientCommand {
    @Parameters(paramLabel = "TOPIC", description = TOPIC_DESCRIPTION)
    private String name = "";

    @Option(
        names = "--idempotency-window",
        required = true,
        paramLabel = "DURATION",
        converter = Durations.class,
        description = WINDOW_DESCRIPTION)
    private @Nullable Duration window;

    @Override
    protected void runCommand(TillerClient client) {
      getAdmin(client).getTopic(name).join();
      TopicInfo topic = getAdmin(client).putTopic(name, window).join();
      printResult(TopicJson.formatTopic(topic), createTable(List.of(topic)));
    }
  }

  @Command(
      name = "list",
      aliases = "ls",
      description = "List topics.",
      footer = "  tiller topic list --prefix billing.")
  static final class ListCommand extends ClientCommand {
    @Option(
        names = "--prefix",
        paramLabel = "TEXT",
        description = "List only the names that start with this.")
    private String prefix = "";

    @Override
    protected void runCommand(TillerClient client) {
      List<TopicInfo> topics = new ArrayList<>();
      String cursor = null;
      do {
        Page<TopicInfo> page =
            getAdmin(client).listTopics(prefix, cursor, Topics.MAX_PAGE_SIZE).join();
        topics.addAll(page.items());
        cursor = page.nextCursor();
      } while (cursor != null);
      printResult(
          Map.of("topics", topics.stream().map(TopicJson::formatSummary).toList()),
          createTable(topics));
    }
  }

  @Command(
      name = "show",
      aliases = "get",
      description = "Show a topic and its subscriptions.",
      footer = "  tiller topic show container-events")
  static final class ShowCommand extends ClientCommand {
    @Parameters(paramLabel = "TOPIC", description = TOPIC_DESCRIPTION)
    private String name = "";

    @Override
    protected void runCommand(TillerClient client) {
      TopicInfo topic = getAdmin(client).getTopic(name).join();
      printResult(TopicJson.formatTopic(topic), createTable(List.of(topic)));
      if (!isJson() && !topic.subscriptions().isEmpty()) {
        Table table = new Table().addRow("QUEUE", "GETS");
        topic
            .subscriptions()
            .forEach(
                subscription ->
                    table.addRow(subscription.queue(), formatFilter(subscription.headerEquals())));
        printLine("");
        printTable(table);
      }
    }
  }

  @Command(
      name = "delete",
      aliases = "rm",
      description = "Delete a topic and its subscriptions. The queues keep their messages.",
      footer = "  tiller topic delete container-events")
  static final class DeleteCommand extends DestructiveCommand {
    @Parameters(paramLabel = "TOPIC", description = TOPIC_DESCRIPTION)
    private String name = "";

    @Override
    protected void runCommand(TillerClient client) {
      TopicInfo topic = getAdmin(client).getTopic(name).join();
      requireConfirmation(
          "Topic %s and its %d subscription(s) will be deleted, and sends to it will be refused."
              .formatted(name, topic.subscriptionCount()));
      getAdmin(client).deleteTopic(name, topic.id()).join();
      printResult(Map.of("deleted", name), "Deleted topic " + name + ".");
    }
  }

  @Command(
      name = "subscribe",
      description = "Copy a topic's later messages to a queue, or replace that queue's filter.",
      footer = "  tiller topic subscribe container-events customs -H type=arrived")
  static final class SubscribeCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TOPIC", description = TOPIC_DESCRIPTION)
    private String topic = "";

    @Parameters(index = "1", paramLabel = "QUEUE", description = QUEUE_DESCRIPTION)
    private String queue = "";

    @Option(
        names = {"-H", "--header-equals"},
        paramLabel = "NAME=VALUE",
        description =
            "Copy only the messages with this header. Repeat it to require several headers.")
    private List<String> headerArguments = new ArrayList<>();

    @Override
    protected void runCommand(TillerClient client) {
      Map<String, String> filter =
          HeaderArguments.parseHeaders(headerArguments, this::createUsageError);
      getAdmin(client).putSubscription(topic, queue, filter).join();
      printResult(
          TopicJson.formatSubscription(topic, new TopicInfo.Subscription(queue, filter)),
          "Queue %s gets %s of topic %s.".formatted(queue, formatFilter(filter), topic));
    }
  }

  @Command(
      name = "unsubscribe",
      description = "Stop copying a topic's messages to a queue.",
      footer = "  tiller topic unsubscribe container-events customs")
  static final class UnsubscribeCommand extends DestructiveCommand {
    @Parameters(index = "0", paramLabel = "TOPIC", description = TOPIC_DESCRIPTION)
    private String topic = "";

    @Parameters(index = "1", paramLabel = "QUEUE", description = QUEUE_DESCRIPTION)
    private String queue = "";

    @Override
    protected void runCommand(TillerClient client) {
      requireConfirmation(
          "Queue %s will miss all later messages of topic %s.".formatted(queue, topic));
      getAdmin(client).deleteSubscription(topic, queue).join();
      printResult(
          Map.of("topic", topic, "queue", queue),
          "Queue %s has no subscription to topic %s.".formatted(queue, topic));
    }
  }
}
