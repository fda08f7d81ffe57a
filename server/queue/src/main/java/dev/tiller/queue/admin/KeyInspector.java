package dev.tiller.queue.admin;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.KeyStatus;
import dev.tiller.protocol.wire.ListKeys;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.queue.enqueue.DelayedMessages;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TailSearch;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Explains why keys are or are not being delivered. */
public final class KeyInspector implements ShardComponent {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final Outbox outbox;
  private final HoldTracker holds;
  private final DelayedMessages delayedMessages;
  private final MessageReader reader;

  /** Creates an inspector. */
  public KeyInspector(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      Outbox outbox,
      HoldTracker holds,
      DelayedMessages delayedMessages) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.outbox = outbox;
    this.holds = holds;
    this.delayedMessages = delayedMessages;
    reader = new MessageReader(runtime.store);
  }

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    handlers.addAdminHandler(
        BodyCase.LIST_KEYS,
        new AdminRequestHandler(
            handlers.requireQueueRight(Principal.Right.READ),
            call -> listKeys(call, call.request.getListKeys())));
    handlers.addAdminHandler(
        BodyCase.DESCRIBE_KEY,
        new AdminRequestHandler(
            request ->
                Validation.checkRange(
                    "key size in bytes",
                    request.getDescribeKey().getKey().size(),
                    1,
                    Limits.MAX_KEY_BYTES),
            handlers.requireQueueRight(Principal.Right.READ),
            call -> describeKey(call, call.request.getDescribeKey())));
  }

  void describeKey(AdminCall call, DescribeKey request) {
    DependentTask operation = new DependentTask();
    KeyEntry entry = keys.acquireKey(call.getRouteKey(), request.getKey(), operation);
    // The key is described last, so a message that becomes due meanwhile is not missed.
    delayedMessages.findFirstDueMs(
        call.getRouteKey(),
        request.getKey(),
        dueMs -> {
          Runnable onDescribed =
              () -> {
                describeDelay(dueMs, call.response.getKeysBuilder(0));
                keys.releaseKey(entry);
              };
          operation.start(() -> describeEntries(call, List.of(entry), onDescribed));
        });
  }

  void listKeys(AdminCall call, ListKeys request) {
    int maxCount = call.getPageCount(request.getMaxCount());
    boolean usesIndex = request.getStuckOnly() && metadata.getRow().getStuckKeysIndexed();
    Consumer<KeyPage> onAcquired =
        page -> {
          KeyPage selection = selectKeys(page, request.getStuckOnly(), maxCount);
          call.setNextCursor(selection.nextKey(), RouteKeys.getQueueEnd(call.getQueueId()));
          describeEntries(
              call,
              selection.entries(),
              () -> {
                removeEmptyKeys(call);
                page.entries().forEach(keys::releaseKey);
              });
        };
    RowKey from = call.getCursorKey(usesIndex ? Tables.STUCK_KEY : Tables.KEY);
    if (request.getStuckOnly()) {
      int rowCount = usesIndex ? maxCount : runtime.sizes.pageRows();
      KeyPage.acquirePage(runtime, keys, from, rowCount, onAcquired);
    } else {
      KeyPage.acquirePageWithTail(runtime, keys, from, maxCount, onAcquired);
    }
  }

  private static void removeEmptyKeys(AdminCall call) {
    List<KeyDescription> descriptions =
        call.response.getKeysList().stream().filter(key -> key.getMessageCount() > 0).toList();
    call.response.clearKeys().addAllKeys(descriptions);
  }

  /** Describing a key reads its first message, so the selection is also limited by size. */
  private KeyPage selectKeys(KeyPage page, boolean stuckOnly, int maxCount) {
    List<KeyEntry> selected = new ArrayList<>();
    long byteCount = 0;
    for (KeyEntry entry : page.entries()) {
      if (selected.size() == maxCount || byteCount >= runtime.sizes.pageBytes()) {
        return new KeyPage(selected, entry.getRowKey());
      }
      if (stuckOnly ? entry.isStuck() : entry.getMessageCount() > 0 || entry.queue.hasTail()) {
        selected.add(entry);
        byteCount += entry.getMaxMessageBytes();
      }
    }
    return new KeyPage(selected, page.nextKey());
  }

  private void describeEntries(AdminCall call, List<KeyEntry> entries, Runnable onDescribed) {
    TailSearch search = new TailSearch(runtime, 1);
    List<TailSearch.KeyMessages> tailMessages =
        entries.stream().map(entry -> search.addKey(entry, 0)).toList();
    search.start(
        () -> {
          DependentTask operation = new DependentTask();
          for (int index = 0; index < entries.size(); index++) {
            describeEntry(
                entries.get(index),
                tailMessages.get(index),
                call.response.addKeysBuilder(),
                operation);
          }
          operation.start(
              () -> {
                search.close();
                onDescribed.run();
                call.respondAfterCommit();
              });
        });
  }

  /** Describes a key whose first message is in the tail. Searches again if that has left it. */
  private void describeTailHead(
      KeyEntry entry,
      TailSearch.KeyMessages tailMessages,
      KeyDescription.Builder description,
      DependentTask operation) {
    operation.addDependency();
    LongList positions = tailMessages.listPositions();
    if (!positions.isEmpty()) {
      tailMessages.readRows(
          positions,
          row -> {
            describeHead(entry, row.readMessage(), description.setUnkeyed(row.isUnkeyed()));
            return false;
          },
          operation::resolveDependency);
      return;
    }
    TailSearch search = new TailSearch(runtime, runtime.sizes.pageRows());
    TailSearch.KeyMessages found = search.addKey(entry, 0);
    search.start(
        () -> {
          DependentTask reads = new DependentTask();
          describeEntry(entry, found, description, reads);
          reads.start(
              () -> {
                search.close();
                operation.resolveDependency();
              });
        });
  }

  /** Starts again if the first message is removed before it has been read. */
  private void describeEntry(
      KeyEntry entry,
      TailSearch.KeyMessages tailMessages,
      KeyDescription.Builder description,
      DependentTask operation) {
    describeRow(entry, tailMessages.getCount(), description.clear());
    if (entry.getMessageCount() == 0) {
      if (tailMessages.getCount() > 0) {
        describeTailHead(entry, tailMessages, description, operation);
      }
      return;
    }
    operation.addDependency();
    reader.readRemainingMessages(
        entry,
        0,
        1,
        messages -> {
          if (messages.isEmpty()) {
            describeEntry(entry, tailMessages, description, operation);
          } else {
            describeHead(entry, messages.get(0), description);
          }
          operation.resolveDependency();
        });
  }

  private void describeRow(KeyEntry entry, long tailCount, KeyDescription.Builder description) {
    long nowMs = metadata.getClockMs();
    description
        .setRouteKey(entry.routeKey)
        .setKey(entry.wrapKey())
        .setUnkeyed(entry.isUnkeyed())
        .setStatus(getStatus(entry, tailCount))
        .setMessageCount(entry.getMessageCount() + tailCount)
        .setFailedAttempts(entry.getFailedAttempts())
        .setFailureNumber(entry.getFailureNumber())
        .setLastError(entry.getLastError())
        .setRemainingMs(Math.max(0, entry.getRetryAtMs() - nowMs));
    Lease lease = entry.getLease();
    if (lease != null) {
      description
          .setHolderWorkerId(lease.workerId)
          .setHolderPrincipal(lease.principalName)
          .setLeaseAgeMs(nowMs - lease.grantedAtMs)
          .setRemainingMs(Math.max(0, lease.getDeadlineMs() - nowMs));
    }
  }

  private void describeHead(
      KeyEntry entry, StoredMessage message, KeyDescription.Builder description) {

    description
        .setHeadOriginShardId(message.originShardId())
        .setHeadNumber(message.number())
        .setHeadArrivalNumber(message.getArrivalNumber())
        .setHeadAgeMs(Math.max(0, runtime.loop.getWallClockMs() - message.storedAtMs()));
    if (description.getStatus() == KeyStatus.KEY_STATUS_READY
        && entry.isSuspended()
        && holds.isHeld(message.attributes())) {
      description.setStatus(KeyStatus.KEY_STATUS_HELD);
    }
  }

  private void describeDelay(OptionalLong dueMs, KeyDescription.Builder description) {
    if (dueMs.isPresent() && description.getStatus() == KeyStatus.KEY_STATUS_EMPTY) {
      description
          .setStatus(KeyStatus.KEY_STATUS_DELAYED)
          .setRemainingMs(Math.max(0, dueMs.getAsLong() - runtime.loop.getWallClockMs()));
    }
  }

  private KeyStatus getStatus(KeyEntry entry, long tailCount) {
    if (outbox.hasRecords(entry.getRowKey())) {
      return KeyStatus.KEY_STATUS_AWAITING_OUTPUTS;
    }
    if (entry.getMessageCount() + tailCount == 0) {
      return KeyStatus.KEY_STATUS_EMPTY;
    }
    if (entry.getLease() != null) {
      return KeyStatus.KEY_STATUS_LEASED;
    }
    if (entry.isParked()) {
      return KeyStatus.KEY_STATUS_PARKED;
    }
    return entry.getRetryAtMs() != 0 ? KeyStatus.KEY_STATUS_BACKOFF : KeyStatus.KEY_STATUS_READY;
  }
}
