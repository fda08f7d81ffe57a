package dev.tiller.cli.queue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.cli.queue.QueueWriteOrder.RoutingChanges;
import dev.tiller.cli.queue.QueueWriteOrder.Write;
import dev.tiller.cli.queue.QueueWriteOrder.Writes;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.admin.TopicInfo;
import dev.tiller.gateway.json.JsonOutput;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares a {@link CatalogFile} with a cluster, which it only reads. */
final class CatalogPlan {
  /** {@code from} is null in a new object. */
  record Difference(@Nullable JsonNode from, JsonNode to) {}

  /**
   * One write. {@code changes} is by the name of the setting. A write without any waits until the
   * shards have confirmed an earlier change, which the controller's reads already show.
   */
  record Step(
      String kind,
      String name,
      boolean creates,
      Map<String, Difference> changes,
      Supplier<CompletableFuture<?>> write) {
    boolean isChange() {
      return creates || !changes.isEmpty();
    }
  }

  /** From the names of the Java records' components to the JSON fields that differ from them. */
  private static final Map<String, String> FIELD_NAMES =
      Map.of(
          "lease_duration_ms", "lease_ms",
          "max_hold_time_ms", "max_hold_ms",
          "expected_rate", "expected_sends_per_s",
          "max_delivery_rate", "max_deliveries_per_s",
          "max_send_rate", "max_sends_per_s");

  private record TopicSettings(@Nullable Duration idempotencyWindow) {}

  private final AdminClient admin;
  private final CatalogFile file;
  private final List<Step> steps = new ArrayList<>();

  /** The queues outside the file that it names, and that exist. */
  private final Set<String> existingQueues = new HashSet<>();

  private final RoutingChanges routing = new RoutingChanges(new HashSet<>(), new HashSet<>());

  private CatalogPlan(AdminClient admin, CatalogFile file) {
    this.admin = admin;
    this.file = file;
  }

  /** Returns the writes in the order in which they must run, or throws for a missing queue. */
  static List<Step> planSteps(AdminClient admin, CatalogFile file) {
    CatalogPlan plan = new CatalogPlan(admin, file);
    plan.planQuotas();
    int topicIndex = plan.steps.size();
    file.topics().forEach(plan::planTopic);
    plan.planQueues(topicIndex);
    return plan.steps;
  }

  private void planQuotas() {
    if (file.quotas().isEmpty()) {
      return;
    }
    Map<String, QuotaInfo> current = new HashMap<>();
    admin.getQuotaAdmin().listQuotas().join().forEach(quota -> current.put(quota.prefix(), quota));
    for (Map.Entry<String, QuotaLimits> quota : file.quotas().entrySet()) {
      Supplier<CompletableFuture<?>> write =
          current.containsKey(quota.getKey())
              ? () -> admin.getQuotaAdmin().updateQuota(quota.getKey(), quota.getValue())
              : () -> admin.getQuotaAdmin().setQuota(quota.getKey(), quota.getValue());
      steps.add(
          createStep(
              "quota",
              quota.getKey(),
              current.get(quota.getKey()),
              quota.getValue(),
              write,
              write));
    }
  }

  /** Adds the queues' steps around those of the topics, which start at {@code topicIndex}. */
  private void planQueues(int topicIndex) {
    Map<String, Record> current = new HashMap<>();
    Map<String, QueueOptions> oldQueues = new LinkedHashMap<>();
    Deque<String> targets = new ArrayDeque<>(routing.newDestinations());
    file.queues()
        .forEach(
            (name, options) -> {
              QueueInfo queue = findObject(admin.getQueue(name));
              if (queue != null) {
                current.put(name, queue);
                oldQueues.put(name, toOptions(queue));
                targets.add(Objects.requireNonNullElse(queue.deadLetterQueue(), ""));
              }
              String target = Objects.requireNonNullElse(options.deadLetterQueue(), "");
              if (!target.isEmpty()) {
                checkQueueKnown(target, "queue \"" + name + "\"");
                targets.add(target);
              }
            });
    readChains(targets, oldQueues);
    Writes writes = QueueWriteOrder.orderWrites(file.queues(), oldQueues, routing);
    steps.addAll(topicIndex, createQueueSteps(writes.beforeTopics(), current));
    steps.addAll(createQueueSteps(writes.afterTopics(), current));
  }

  /** Adds the queues outside the file that are on the chains of {@code targets}. */
  private void readChains(Deque<String> targets, Map<String, QueueOptions> queues) {
    Set<String> visitedQueues = new HashSet<>(file.queues().keySet());
    while (!targets.isEmpty()) {
      String name = targets.remove();
      QueueInfo queue = !name.isEmpty() && visitedQueues.add(name) ? findVisibleQueue(name) : null;
      if (queue != null) {
        queues.put(name, toOptions(queue));
        targets.add(Objects.requireNonNullElse(queue.deadLetterQueue(), ""));
      }
    }
  }

  /** Returns the settings that decide how long {@code queue} keeps a message. */
  private static QueueOptions toOptions(QueueInfo queue) {
    return QueueOptions.DEFAULT
        .withMessageTtl(queue.messageTtl())
        .withDeadLetterQueue(queue.deadLetterQueue())
        .withMaxAttempts(queue.maxAttempts())
        .withLeaseDuration(queue.leaseDuration())
        .withMaxHoldTime(queue.maxHoldTime())
        .withRetryBackoff(queue.retryBackoff())
        .withMaxRetryBackoff(queue.maxRetryBackoff());
  }

  /** A token needs no right to the queues that a chain reaches later. */
  private @Nullable QueueInfo findVisibleQueue(String name) {
    return findObject(
        admin.getQueue(name), Set.of(ErrorCode.QUEUE_NOT_FOUND, ErrorCode.PERMISSION_DENIED));
  }

  /** Compares each write with its queue in {@code current}, which it then replaces. */
  private List<Step> createQueueSteps(List<Write> writes, Map<String, Record> current) {
    List<Step> queueSteps = new ArrayList<>();
    for (Write write : writes) {
      String name = write.queue();
      QueueOptions options = write.options();
      Record previous = current.put(name, options);
      queueSteps.add(
          createStep(
              "queue",
              name,
              previous,
              options,
              () ->
                  previous == null
                      ? admin.putQueue(name, options)
                      : admin.updateQueue(name, options),
              () -> admin.updateQueue(name, QueueOptions.DEFAULT)));
    }
    return queueSteps;
  }

  private void planTopic(String name, CatalogFile.Topic topic) {
    TopicAdmin topics = admin.getTopicAdmin();
    TopicInfo current = findObject(topics.getTopic(name));
    // A new topic would drop what is sent before the steps of its subscriptions, which are still
    // needed if another request or a controller of release 0.4 creates it.
    Map<String, Map<String, String>> initialFilters = new LinkedHashMap<>();
    if (current == null) {
      topic
          .subscriptions()
          .forEach(
              (queue, declared) ->
                  initialFilters.put(
                      queue, Objects.requireNonNullElse(declared.headerEquals(), Map.of())));
    }
    steps.add(
        createStep(
            "topic",
            name,
            current,
            new TopicSettings(topic.idempotencyWindow()),
            () ->
                current == null
                    ? topics.putTopic(name, topic.idempotencyWindow(), initialFilters)
                    : topics.updateTopic(name, topic.idempotencyWindow()),
            () -> topics.updateTopic(name, null)));
    planSubscriptions(name, topic, current == null ? List.of() : current.subscriptions());
  }

  /**
   * The first changing step writes all changes at once, because a message that moves between two
   * subscriptions must match one of them throughout. A controller before release 0.5.1 needs the
   * other steps, so those that widen a filter come first.
   */
  private void planSubscriptions(
      String name, CatalogFile.Topic topic, List<TopicInfo.Subscription> currentSubscriptions) {
    Map<String, TopicInfo.Subscription> current = new HashMap<>();
    currentSubscriptions.forEach(existing -> current.put(existing.queue(), existing));
    Map<String, Map<String, String>> filters = new LinkedHashMap<>();
    Map<String, Map<String, String>> narrowingFilters = new LinkedHashMap<>();
    Map<String, Map<String, String>> changedFilters = new LinkedHashMap<>();
    topic
        .subscriptions()
        .forEach(
            (queue, declared) -> {
              checkQueueKnown(queue, "topic \"" + name + "\"");
              TopicInfo.Subscription existing = current.get(queue);
              Map<String, String> filter =
                  Objects.requireNonNullElse(
                      declared.headerEquals(),
                      existing == null ? Map.of() : existing.headerEquals());
              boolean narrows =
                  existing != null
                      && !existing.headerEquals().entrySet().containsAll(filter.entrySet());
              (narrows ? narrowingFilters : filters).put(queue, filter);
              if (existing == null || !existing.headerEquals().equals(filter)) {
                changedFilters.put(queue, filter);
                routing.newDestinations().add(queue);
              }
              if (narrows) {
                routing.oldDestinations().add(queue);
              }
            });
    filters.putAll(narrowingFilters);
    filters.forEach(
        (queue, filter) -> {
          Map<String, Map<String, String>> otherFilters = new LinkedHashMap<>();
          if (changedFilters.remove(queue) != null) {
            otherFilters.putAll(changedFilters);
            changedFilters.clear();
          }
          TopicAdmin topics = admin.getTopicAdmin();
          steps.add(
              createStep(
                  "subscription",
                  name + "/" + queue,
                  current.get(queue),
                  new CatalogFile.Subscription(filter),
                  () -> topics.putSubscription(name, queue, filter, otherFilters),
                  // Unlike a put, it cannot undo a change that followed the plan's read.
                  () -> topics.confirmSubscription(name, queue, filter)));
        });
  }

  private void checkQueueKnown(String queue, String referrer) {
    if (!existingQueues.contains(queue) && !file.queues().containsKey(queue)) {
      if (findObject(admin.getQueue(queue)) == null) {
        throw new IllegalArgumentException(
            "%s names queue \"%s\", which is neither in the file nor in the cluster"
                .formatted(referrer, queue));
      }
      existingQueues.add(queue);
    }
  }

  /** Compares each component of {@code desired} that is not null with that of the same name. */
  private static Step createStep(
      String kind,
      String name,
      @Nullable Record current,
      Record desired,
      Supplier<CompletableFuture<?>> write,
      Supplier<CompletableFuture<?>> confirmation) {
    ObjectNode currentFields = current == null ? null : JsonOutput.toObject(current);
    Map<String, Difference> changes = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> field : JsonOutput.toObject(desired).properties()) {
      JsonNode from = currentFields == null ? null : currentFields.get(field.getKey());
      JsonNode to = field.getValue();
      boolean staysUnset = from != null && from.isNull() && "".equals(to.textValue());
      if (!to.isNull() && !to.equals(from) && !staysUnset) {
        changes.put(
            FIELD_NAMES.getOrDefault(field.getKey(), field.getKey()), new Difference(from, to));
      }
    }
    boolean isChange = current == null || !changes.isEmpty();
    return new Step(kind, name, current == null, changes, isChange ? write : confirmation);
  }

  private static <T> @Nullable T findObject(CompletableFuture<T> read) {
    return findObject(read, Set.of(ErrorCode.QUEUE_NOT_FOUND));
  }

  private static <T> @Nullable T findObject(
      CompletableFuture<T> read, Set<ErrorCode> absenceCodes) {
    try {
      return read.join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof TillerException refusal
          && absenceCodes.contains(refusal.getCode())) {
        return null;
      }
      throw exception;
    }
  }
}
