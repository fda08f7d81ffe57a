package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.InitialMetadata;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RequestHistories;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.wire.ChangeMoveTask;
import dev.tiller.protocol.wire.DeleteQueue;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ListQueues;
import dev.tiller.protocol.wire.MoveTask;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueEntry;
import dev.tiller.protocol.wire.QueuePage;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.RequestStamp;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Principal;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Creates, changes, deletes and lists queues. Owned by the shard's loop. */
final class QueueCatalog {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_SKIPPED_NUMBERS = 1024;
  private static final int MAX_PAGE_SIZE = 10_000;
  private static final int MAX_EXPECTED_SENDS_PER_S = 100_000_000;
  private static final int MAX_DELIVERIES_PER_S = 1_000_000;
  private static final long MIN_STATE_TTL_MS = 1000;
  private static final long MAX_STATE_TTL_MS = TimeUnit.DAYS.toMillis(3650);

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final MetadataBarrier barrier;
  private final WriteGuard guard;
  private final IntPredicate isReservedId;
  private final EventLoop loop;
  private final ControlSettings settings;

  /** By queue ID: the names of the queues whose dead-letter queue it is. */
  private final Map<Integer, NavigableSet<String>> deadLetterSources = new HashMap<>();

  private final ExpectedRateIndex expectedRates;

  QueueCatalog(
      MetadataStore store,
      MetadataBarrier barrier,
      WriteGuard guard,
      IntPredicate isReservedId,
      EventLoop loop,
      ControlSettings settings) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.barrier = barrier;
    this.guard = guard;
    this.isReservedId = isReservedId;
    this.loop = loop;
    this.settings = settings;
    expectedRates = new ExpectedRateIndex(loop, settings.planner().loadWindowMs());
    metadata.getQueues().values().forEach(this::addToIndexes);
  }

  ExpectedRateIndex getExpectedRates() {
    return expectedRates;
  }

  QueueEntry putQueue(Principal principal, PutQueue request, Ticket ticket) {
    String name = request.getName();
    requireRight(principal, Principal.Right.ADMIN, name);
    if (request.getMode() == PutQueue.Mode.UNRECOGNIZED) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST, "mode " + request.getModeValue() + " is unknown");
    }
    long dateMs = request.getRequestDateMs();
    if (request.getMode() != PutQueue.Mode.UPDATE && !metadata.getQueues().containsKey(name)) {
      return createEntry(createQueue(principal, request, ticket)).setCreated(true).build();
    }
    QueueRecord existing = requireQueue(name);
    if (request.hasPurge()) {
      return createEntry(recordPurge(existing, request.getPurge())).build();
    }
    QueueRecord updated = applyChanges(principal, existing, request.getChanges());
    long nowMs = loop.getWallClockMs();
    long changeTimeMs = RequestDates.getChangeTimeMs(dateMs, nowMs);
    boolean isDatedUpdate = dateMs != 0 && request.getMode() == PutQueue.Mode.UPDATE;
    boolean isStamped = isDatedUpdate && metadata.hasFeatureLevel(FeatureLevel.V5);
    // An update that confirms the current values must still exclude the earlier requests.
    boolean needsRecord =
        isStamped
            ? ChangeStamps.needsStamp(existing, request, nowMs)
            : isDatedUpdate && changeTimeMs > RequestDates.getChangedAtMs(existing);
    if (!updated.equals(existing) || needsRecord) {
      if (request.getMode() == PutQueue.Mode.CREATE) {
        throw new RefusalException(
            FailureCode.CONFLICT, "queue \"" + name + "\" already exists with other settings");
      }
      RequestDates.checkChange(existing, dateMs, nowMs);
      if (isStamped) {
        List<RequestStamp> stamps = ChangeStamps.addStamp(existing, request, nowMs);
        updated = updated.toBuilder().clearChangeStamps().addAllChangeStamps(stamps).build();
      }
      if (QueueTags.countBytes(updated.getTagsList())
          > QueueTags.countBytes(existing.getTagsList())) {
        store.checkGrowth(existing, updated);
      }
      if (existing.getQueue().getSettings().getMessageTtlMs() == 0
          && updated.getQueue().getSettings().getMessageTtlMs() != 0) {
        barrier.checkTtlRemovalConfirmed(existing);
      }
      guard.checkQueueChange(request, ticket);
      updated = updated.toBuilder().setChangedAtMs(changeTimeMs).build();
      if (!updated.getQueue().equals(existing.getQueue())) {
        updated = SettingsScope.setVersions(metadata, existing, updated);
      }
      removeFromIndexes(existing);
      store.putQueue(updated);
      addToIndexes(updated);
    }
    guard.recordSettings(request);
    return createEntry(updated).build();
  }

  /** Lets only one copy of an SQS purge run. */
  private QueueRecord recordPurge(QueueRecord queue, RequestStamp stamp) {
    if (!metadata.hasFeatureLevel(FeatureLevel.V5) || stamp.equals(queue.getPurges().getLast())) {
      return queue;
    }
    RefusalException.throwIfPresent(
        RequestHistories.checkStamp(queue.getPurges(), stamp, loop.getWallClockMs()));
    QueueRecord updated =
        queue.toBuilder().setPurges(RequestHistories.addStamp(queue.getPurges(), stamp)).build();
    store.putQueue(updated);
    return updated;
  }

  QueueEntry getQueue(Principal principal, String name) {
    RequestChecks.requireAnyRight(principal, name);
    return createFullEntry(principal, requireQueue(name), null);
  }

  QueueEntry changeMoveTask(Principal principal, ChangeMoveTask request, Ticket ticket) {
    requireRight(principal, Principal.Right.CONSUME, request.getQueue());
    requireSqsLevel();
    QueueRecord existing = requireQueue(request.getQueue());
    ChangeMoveTask.Builder change = request.toBuilder();
    if (!metadata.hasFeatureLevel(FeatureLevel.V5)) {
      change.getTaskBuilder().clearSkippedCount();
    }
    List<MoveTask> tasks =
        MoveTasks.changeTasks(existing.getMoveTasksList(), change.build(), loop.getWallClockMs());
    QueueRecord updated = existing.toBuilder().clearMoveTasks().addAllMoveTasks(tasks).build();
    if (tasks.size() > existing.getMoveTasksCount()) {
      store.checkGrowth(existing, updated);
    }
    if (!updated.equals(existing)) {
      if (request.getAction() == ChangeMoveTask.Action.START) {
        guard.admitMoveTask(request.getQueue(), ticket);
      }
      store.putQueue(updated);
    }
    return createFullEntry(
        principal,
        updated,
        request.getAction() == ChangeMoveTask.Action.CANCEL
            ? null
            : request.getTask().getRunnerId());
  }

  void deleteQueue(Principal principal, DeleteQueue request, Ticket ticket) {
    String name = request.getName();
    int queueId = request.getQueueId();
    requireRight(principal, Principal.Right.ADMIN, name);
    checkRange("queue_id", queueId, 1, Integer.MAX_VALUE);
    if (metadata.isDeleted(queueId)) {
      return;
    }
    QueueRecord queue = requireQueue(name);
    if (queue.getQueue().getQueueId() != queueId) {
      throw new RefusalException(
          FailureCode.CONFLICT, "queue \"%s\" does not have queue_id %d".formatted(name, queueId));
    }
    if (queueId == Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID) {
      throw new RefusalException(
          FailureCode.CONFLICT, "the system queue \"" + name + "\" cannot be deleted");
    }
    RefusalException.throwIfPresent(Validation.checkUnprotected(queue.getQueue()));
    NavigableSet<String> sources = deadLetterSources.get(queueId);
    if (sources != null) {
      String source =
          sources.stream()
              .filter(principal::canSeeQueue)
              .findFirst()
              .map(visibleName -> "\"" + visibleName + "\"")
              .orElse("a queue on which the token has no right");
      throw new RefusalException(
          FailureCode.CONFLICT,
          "queue \"%s\" is the dead-letter queue of %s".formatted(name, source));
    }
    RequestDates.checkChange(queue, request.getRequestDateMs(), loop.getWallClockMs());
    guard.checkQueueDeletion(name, ticket);
    guard.recordCreationOrDeletion(name);
    removeFromIndexes(queue);
    store.deleteRecord(
        MetadataRecord.newBuilder()
            .setQueue(
                queue.toBuilder()
                    .clearTags()
                    .clearMoveTasks()
                    .clearChangeStamps()
                    .setChangedAtMs(loop.getWallClockMs())));
  }

  QueuePage listQueues(Principal principal, ListQueues request) {
    checkRange("page_size", request.getPageSize(), 0, MAX_PAGE_SIZE);
    int pageSize = request.getPageSize() == 0 ? DEFAULT_PAGE_SIZE : request.getPageSize();
    boolean isFirstPage = request.getPageAfter().isEmpty();
    List<QueueRecord> matches =
        findMatches(principal, request, isFirstPage ? Integer.MAX_VALUE : pageSize + 1);
    QueuePage.Builder page = QueuePage.newBuilder();
    matches.stream().limit(pageSize).forEach(queue -> page.addQueues(createEntry(queue)));
    if (matches.size() > pageSize) {
      page.setNextPageAfter(matches.get(pageSize - 1).getQueue().getName());
    }
    if (isFirstPage) {
      page.setMatchCount(matches.size());
    }
    return page.build();
  }

  private List<QueueRecord> findMatches(Principal principal, ListQueues request, int maxCount) {
    String prefix = request.getNamePrefix();
    String substring = request.getNameContains().toLowerCase(Locale.ROOT);
    Map<String, QueueRecord> candidates =
        request.getPageAfter().compareTo(prefix) < 0
            ? metadata.getQueues().tailMap(prefix, true)
            : metadata.getQueues().tailMap(request.getPageAfter(), false);
    String deadLetterQueue = request.getDeadLetterQueue();
    if (!deadLetterQueue.isEmpty()) {
      RequestChecks.requireAnyRight(principal, deadLetterQueue);
    }
    int deadLetterQueueId =
        deadLetterQueue.isEmpty() ? 0 : requireQueue(deadLetterQueue).getQueue().getQueueId();
    List<QueueRecord> matches = new ArrayList<>();
    for (QueueRecord queue : candidates.values()) {
      String name = queue.getQueue().getName();
      if (!name.startsWith(prefix) || matches.size() == maxCount) {
        break;
      }
      if (name.toLowerCase(Locale.ROOT).contains(substring)
          && principal.canSeeQueue(name)
          && (deadLetterQueueId == 0
              || queue.getQueue().getSettings().getDeadLetterQueueId() == deadLetterQueueId)) {
        matches.add(queue);
      }
    }
    return matches;
  }

  private QueueRecord createQueue(Principal principal, PutQueue request, Ticket ticket) {
    QueueSettings.Builder defaultSettings = InitialMetadata.DEFAULT_QUEUE_SETTINGS.toBuilder();
    defaultSettings.setMaxRetryBackoffMs(
        Math.max(defaultSettings.getMaxRetryBackoffMs(), request.getChanges().getRetryBackoffMs()));
    QueueDescriptor.Builder descriptor =
        QueueDescriptor.newBuilder().setName(request.getName()).setSettings(defaultSettings);

    long nowMs = loop.getWallClockMs();
    QueueRecord defaults =
        QueueRecord.newBuilder()
            .setQueue(descriptor)
            .setCreatedAtMs(nowMs)
            .setChangedAtMs(RequestDates.getChangeTimeMs(request.getRequestDateMs(), nowMs))
            .build();
    QueueChanges changes =
        request.getDefaults().toBuilder().mergeFrom(request.getChanges()).build();
    QueueRecord.Builder configured = applyChanges(principal, defaults, changes).toBuilder();
    RequestDates.checkCreation(metadata, request.getName(), request.getRequestDateMs(), nowMs);
    QueueRecord queue = addRecord(configured, request, ticket);
    addToIndexes(queue);
    return queue;
  }

  /** Gives a new queue or topic its ID, and stores it. */
  QueueRecord addRecord(QueueRecord.Builder configured, PutQueue request, Ticket ticket) {
    if (metadata.getQueues().size() + metadata.getTopics().size() >= settings.maxQueueCount()) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "the cluster has reached its limit of "
              + settings.maxQueueCount()
              + " queues and topics");
    }
    int queueNumber = chooseQueueNumber();
    QuotaRegistry.checkNewName(metadata, request.getName());
    barrier.checkNameReusable(request.getName());
    guard.checkCreation(request, ticket);
    guard.recordCreationOrDeletion(request.getName());

    configured.getQueueBuilder().setQueueId(RouteKeys.toQueueId(queueNumber));
    if (metadata.hasFeatureLevel(FeatureLevel.V5)) {
      configured.setMinSendDateMs(
          RequestDates.computeMinSendDateMs(metadata, request.getName(), loop.getWallClockMs()));
    }
    QueueRecord queue = configured.build();
    store.putQueue(queue);
    store.putCluster(metadata.getCluster().toBuilder().setLastQueueNumber(queueNumber));
    return queue;
  }

  /** The numbers that it skips count as deleted. */
  private int chooseQueueNumber() {
    int lastNumber = metadata.getCluster().getLastQueueNumber();
    for (int number = lastNumber + 1; number - lastNumber <= MAX_SKIPPED_NUMBERS; number++) {
      if (number > RouteKeys.MAX_QUEUE_NUMBER) {
        throw new RefusalException(
            FailureCode.QUOTA_EXCEEDED, "the cluster has used all queue IDs");
      }
      if (!isReservedId.test(RouteKeys.toQueueId(number))) {
        return number;
      }
    }
    throw new RefusalException(FailureCode.UNAVAILABLE, "the shards for a new queue are merging");
  }

  private QueueRecord applyChanges(Principal principal, QueueRecord queue, QueueChanges changes) {
    QueueSettings.Builder queueSettings = mergeSettings(queue.getQueue().getSettings(), changes);
    checkSettings(queueSettings);
    if (changes.hasSqs() || changes.getTagsCount() > 0) {
      requireSqsLevel();
      SqsSettingsEditor.mergeSettings(queueSettings, changes.getSqs());
    }
    if (queueSettings.getMaxDeliveriesPerS() != 0) {
      RefusalException.throwIfPresent(
          metadata.checkFeatureLevel(FeatureLevel.V4, "max_deliveries_per_s"));
    }
    if (queueSettings.getMessageTtlMs() != 0) {
      RefusalException.throwIfPresent(
          metadata.checkFeatureLevel(FeatureLevel.V4, "message_ttl_ms"));
    }
    if (changes.hasDeadLetterQueue()) {
      queueSettings.setDeadLetterQueueId(
          resolveDeadLetterQueue(
              principal, queue.getQueue().getName(), changes.getDeadLetterQueue()));
    }
    QueueRecord.Builder updated =
        queue.toBuilder().setQueue(queue.getQueue().toBuilder().setSettings(queueSettings));
    updated.clearTags().addAllTags(QueueTags.mergeTags(queue.getTagsList(), changes));
    int expectedRate = changes.getExpectedSendsPerS();
    if (changes.hasExpectedSendsPerS() && expectedRate != queue.getExpectedSendsPerS()) {
      checkRange("expected_sends_per_s", expectedRate, 0, MAX_EXPECTED_SENDS_PER_S);
      updated.setExpectedSendsPerS(expectedRate).setExpectedRateSetAtMs(loop.getWallClockMs());
    }
    return updated.build();
  }

  private QueueSettings.Builder mergeSettings(QueueSettings current, QueueChanges changes) {
    QueueSettings.Builder merged = current.toBuilder();
    if (changes.hasLeaseMs()) {
      merged.setLeaseMs(changes.getLeaseMs());
    }
    if (changes.hasMaxAttempts()) {
      merged.setMaxAttempts(changes.getMaxAttempts());
    }
    if (changes.hasRetryBackoffMs()) {
      merged.setRetryBackoffMs(changes.getRetryBackoffMs());
    }
    if (changes.hasMaxRetryBackoffMs()) {
      merged.setMaxRetryBackoffMs(changes.getMaxRetryBackoffMs());
    }
    if (changes.hasMaxHoldMs()) {
      merged.setMaxHoldMs(changes.getMaxHoldMs());
    }
    if (changes.hasMaxDepth()) {
      merged.setMaxDepth(changes.getMaxDepth());
    }
    if (changes.hasStateTtlMs()) {
      merged.setStateTtlMs(changes.getStateTtlMs());
    }
    if (current.getStateTtlMs() == 0 && merged.getStateTtlMs() != 0) {
      merged.setStateTtlGeneration(current.getStateTtlGeneration() + 1);
    }
    if (changes.hasMaxDeliveriesPerS()) {
      merged.setMaxDeliveriesPerS(changes.getMaxDeliveriesPerS());
    }
    if (changes.hasMessageTtlMs()) {
      merged.setMessageTtlMs(changes.getMessageTtlMs());
    }
    if (changes.hasDeletionProtection()) {
      merged.setDeletionProtection(changes.getDeletionProtection());
    }
    if (changes.hasIdempotencyWindowMs()) {
      merged.setIdempotencyWindowMs(toStoredWindowMs(changes.getIdempotencyWindowMs()));
    }
    return merged;
  }

  /** The default is stored as 0, which needs no feature level. */
  long toStoredWindowMs(long windowMs) {
    if (windowMs == IdempotentSends.DEFAULT_WINDOW_MS) {
      return 0;
    }
    RefusalException.throwIfPresent(IdempotentSends.checkWindow(windowMs));
    RefusalException.throwIfPresent(
        metadata.checkFeatureLevel(FeatureLevel.V4, "idempotency_window_ms"));
    return windowMs;
  }

  private static void checkSettings(QueueSettings.Builder merged) {
    checkRange("lease_ms", merged.getLeaseMs(), Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS);
    checkRange("max_deliveries_per_s", merged.getMaxDeliveriesPerS(), 0, MAX_DELIVERIES_PER_S);
    checkRange("max_attempts", merged.getMaxAttempts(), 0, Integer.MAX_VALUE);
    checkRange("retry_backoff_ms", merged.getRetryBackoffMs(), 0, Integer.MAX_VALUE);
    checkRange(
        "max_retry_backoff_ms",
        merged.getMaxRetryBackoffMs(),
        merged.getRetryBackoffMs(),
        Integer.MAX_VALUE);
    checkRange("max_hold_ms", merged.getMaxHoldMs(), merged.getLeaseMs(), Integer.MAX_VALUE);
    RefusalException.throwIfPresent(
        Validation.checkRange("max_depth", merged.getMaxDepth(), 0, Long.MAX_VALUE));
    RefusalException.throwIfPresent(
        Validation.checkRange("message_ttl_ms", merged.getMessageTtlMs(), 0, Limits.MAX_TTL_MS));
    if (merged.getStateTtlMs() != 0) {
      RefusalException.throwIfPresent(
          Validation.checkRange(
              "state_ttl_ms", merged.getStateTtlMs(), MIN_STATE_TTL_MS, MAX_STATE_TTL_MS));
    }
  }

  private int resolveDeadLetterQueue(Principal principal, String sourceName, String name) {
    if (name.isEmpty()) {
      return 0;
    }
    requireRight(principal, Principal.Right.SEND, name);
    if (name.equals(sourceName)) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST,
          "queue \"" + name + "\" cannot be its own dead_letter_queue");
    }
    return requireQueue(name).getQueue().getQueueId();
  }

  QueueRecord requireQueue(String name) {
    QueueRecord queue = metadata.getQueues().get(name);
    if (queue == null) {
      barrier.checkQueueAbsent(name);
      throw RequestChecks.createQueueNotFoundRefusal(name);
    }
    return queue;
  }

  private QueueEntry.Builder createEntry(QueueRecord record) {
    QueueDescriptor queue = record.getQueue();
    QueueDescriptor deadLetterQueue =
        metadata.findQueue(queue.getSettings().getDeadLetterQueueId());
    return QueueEntry.newBuilder()
        .setQueue(queue)
        .setDeadLetterQueue(deadLetterQueue == null ? "" : deadLetterQueue.getName())
        .setExpectedSendsPerS(record.getExpectedSendsPerS())
        .setCreatedAtMs(record.getCreatedAtMs())
        .setChangedAtMs(RequestDates.getChangedAtMs(record))
        .setShardCount(metadata.countShards(queue.getQueueId()));
  }

  /** {@code runnerId} is that of the caller's own task, whose target it needs, or null. */
  private QueueEntry createFullEntry(
      Principal principal, QueueRecord record, @Nullable Long runnerId) {
    return createEntry(record)
        .addAllTags(record.getTagsList())
        .addAllMoveTasks(
            MoveTasks.expireTasks(record.getMoveTasksList(), loop.getWallClockMs()).stream()
                .map(
                    task ->
                        Objects.equals(runnerId, task.getRunnerId())
                            ? task
                            : MoveTasks.redactTask(task, principal, record.getQueue().getName()))
                .toList())
        .build();
  }

  private void requireSqsLevel() {
    RefusalException.throwIfPresent(metadata.checkFeatureLevel(FeatureLevel.V4, "the SQS API"));
  }

  private void addToIndexes(QueueRecord record) {
    QueueDescriptor queue = record.getQueue();
    int deadLetterQueueId = queue.getSettings().getDeadLetterQueueId();
    if (deadLetterQueueId != 0) {
      deadLetterSources
          .computeIfAbsent(deadLetterQueueId, id -> new TreeSet<>())
          .add(queue.getName());
    }
    expectedRates.addQueue(record);
  }

  private void removeFromIndexes(QueueRecord record) {
    QueueDescriptor queue = record.getQueue();
    int deadLetterQueueId = queue.getSettings().getDeadLetterQueueId();
    Set<String> sources = deadLetterSources.get(deadLetterQueueId);
    if (sources != null && sources.remove(queue.getName()) && sources.isEmpty()) {
      deadLetterSources.remove(deadLetterQueueId);
    }
    expectedRates.removeQueue(record);
  }

  private static void requireRight(Principal principal, Principal.Right right, String name) {
    RefusalException.throwIfPresent(Validation.checkName("queue", name));
    RequestChecks.requireRight(principal, right, name);
  }

  private static void checkRange(String parameter, int unsignedValue, long min, long max) {
    RefusalException.throwIfPresent(
        Validation.checkRange(parameter, Integer.toUnsignedLong(unsignedValue), min, max));
  }
}
