package dev.tiller.queue.quota;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Quota;
import dev.tiller.protocol.wire.QuotaUsage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.rows.UsageRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableDescriptor;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Quotas;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the quotas' bytes and send rates in one shard. It knows its own use at once, and that of
 * other shards from the controller's answer to its last report. Without quotas it does nothing.
 */
public final class QuotaTracker implements ShardComponent {
  /** A {@link UsageRow} for each queue that has a quota and any bytes. */
  public static final TableDescriptor USAGE = new TableDescriptor(26, TableDescriptor.Scope.QUEUE);

  private static final long IDLE_REPORT_INTERVAL_MS = 5000;
  private static final int SMALL_VALUE_BYTES = 40;

  private final ShardRuntime runtime;
  private final UsageScanner scanner;
  private final Map<String, QuotaAccount> accounts = new TreeMap<>();
  private final Map<Integer, QueueUsage> usageByQueue = new TreeMap<>();
  private Quotas quotas = Quotas.NONE;
  private long nextReportMs = Long.MIN_VALUE;
  private boolean reporting;

  /** For each quota that was full at the last report: its {@code max_bytes} at that time. */
  private final Map<String, Long> minUsedBytesByPrefix = new TreeMap<>();

  /** The running searches for queues. A report before their end would lack bytes. */
  private int searchCount;

  /** Creates a tracker that has measured nothing. */
  public QuotaTracker(ShardRuntime runtime, QueueTable queues) {
    this.runtime = runtime;
    scanner = new UsageScanner(runtime, queues);
  }

  /** Names the shard's tables. Those whose rows belong to keys count towards {@code max_bytes}. */
  public void addTables(List<TableDescriptor> tables) {
    scanner.addTables(tables);
  }

  @Override
  public List<TableDescriptor> getTables() {
    return List.of(USAGE);
  }

  /** Returns whether the cluster has any quota. If not, every other call can be skipped. */
  public boolean hasQuotas() {
    return !runtime.catalog.getQuotas().byPrefix().isEmpty();
  }

  /** Returns the prefix of a queue's quota, or null. */
  public @Nullable String findPrefix(int queueId) {
    QuotaAccount account = findAccount(queueId);
    return account == null ? null : account.quota.getPrefix();
  }

  /** Returns the refusal of a request that adds bytes to a queue in any shard, or null. */
  public @Nullable Failure checkGrowth(int queueId) {
    QuotaAccount account = findAccount(queueId);
    return account == null ? null : countRefusal(account.checkBytes());
  }

  /** Returns the refusal of a new message for a queue or topic, or null. */
  public @Nullable Failure checkSend(int queueId) {
    QuotaAccount account = findAccount(queueId);
    if (account == null) {
      return null;
    }
    Failure failure = account.checkBytes();
    return countRefusal(
        failure != null ? failure : account.checkSendRate(runtime.loop.getMonotonicMs()));
  }

  /** Counts an accepted message towards {@code max_sends_per_s}. */
  public void recordSend(int queueId) {
    QuotaAccount account = findAccount(queueId);
    if (account != null) {
      account.recordSend();
    }
  }

  /** Records that a key of this shard has gained about {@code addedBytes} in {@code table}. */
  public void recordChange(int table, long routeKey, long addedBytes) {
    QueueUsage usage = findUsage(RouteKeys.getQueueId(routeKey));
    if (usage != null) {
      usage.lastChangedBatch = runtime.store.getOpenBatch();
      usage.recordChange(table, routeKey, addedBytes);
    }
  }

  /** Records a new row whose value has a few bytes. */
  public void recordRow(RowKey key) {
    recordChange(
        key.table(),
        key.routeKey(),
        UsageScanner.ROW_OVERHEAD_BYTES + SMALL_VALUE_BYTES + key.suffix().size());
  }

  /** Records that the open batch deletes rows of a queue whose sizes are unknown. */
  public void recordUnmeasuredDeletion(int queueId) {
    QueueUsage usage = findUsage(queueId);
    if (usage != null) {
      runtime.store.afterCommit(() -> usage.outdated = true);
    }
  }

  @Override
  public void onTick() {
    refreshQuotas();
    if (!hasQuotas() || searchCount > 0) {
      return;
    }
    usageByQueue.values().removeIf(this::dropIfUnmetered);
    for (QueueUsage usage : usageByQueue.values()) {
      usage.started = true;
      scanner.startScanIfDue(usage);
      writeRow(usage);
    }
    if (accounts.values().stream().anyMatch(QuotaAccount::needsReport)
        || runtime.loop.getMonotonicMs() >= nextReportMs) {
      sendReport();
    }
  }

  private @Nullable QuotaAccount findAccount(int queueId) {
    if (!hasQuotas()) {
      return null;
    }
    refreshQuotas();
    QueueDescriptor queue = runtime.catalog.findDestination(queueId);
    Quota quota = queue == null ? null : quotas.findQuota(queue.getName());
    if (quota == null) {
      return null;
    }
    QuotaAccount account = accounts.get(quota.getPrefix());
    if (account == null) {
      account = new QuotaAccount(quota, runtime.loop.getMonotonicMs());
      long minUsedBytes = minUsedBytesByPrefix.getOrDefault(quota.getPrefix(), 0L);
      account.recordOthers(QuotaUsage.newBuilder().setUsedBytes(minUsedBytes).build(), false);
      accounts.put(quota.getPrefix(), account);
      runtime.scheduleTask(0, this::sendReport);
    }
    return account;
  }

  private @Nullable QueueUsage findUsage(int queueId) {
    QuotaAccount account = findAccount(queueId);
    return account == null
        ? null
        : usageByQueue.computeIfAbsent(queueId, unused -> new QueueUsage(queueId, account));
  }

  @SuppressWarnings("ReferenceEquality") // Each change creates another instance.
  private void refreshQuotas() {
    Quotas current = runtime.catalog.getQuotas();
    if (current == quotas) {
      return;
    }
    boolean hasNewPrefix = !quotas.byPrefix().keySet().containsAll(current.byPrefix().keySet());
    quotas = current;
    nextReportMs = Long.MIN_VALUE;
    accounts.keySet().retainAll(current.byPrefix().keySet());
    accounts.forEach(
        (prefix, account) -> account.quota = requireNonNull(current.byPrefix().get(prefix)));
    usageByQueue.values().removeIf(this::dropIfUnmetered);
    if (hasNewPrefix) {
      searchCount++;
      runtime.store.afterCommit(this::findQueues);
    }
  }

  /** Starts from the stored estimates, and then adds the queues that have rows but no estimate. */
  private void findQueues() {
    TableScan.scanTable(
        runtime,
        USAGE.id(),
        runtime.range,
        (rows, continuation) -> {
          rows.forEach(this::loadRow);
          continuation.run();
        },
        () ->
            TableScan.scanTable(
                runtime,
                Tables.QUEUE,
                runtime.range,
                (rows, continuation) -> {
                  rows.forEach(row -> findUsage(RouteKeys.getQueueId(row.key().routeKey())));
                  continuation.run();
                },
                () -> searchCount--));
  }

  private void loadRow(Row row) {
    QueueUsage usage = findUsage(RouteKeys.getQueueId(row.key().routeKey()));
    if (usage == null || usage.started) {
      return;
    }
    usage.started = true;
    UsageRow stored = RowCodec.parseRow(UsageRow.parser(), row.value());
    KeyRange range = runtime.getQueueRange(usage.queueId);
    double share = (double) (range.end() - range.start()) / (stored.getEndKey() - range.start());
    usage.storedBytes = share == 1 ? stored.getUsedBytes() : -1;
    usage.setUsedBytes(usage.usedBytes + (long) (stored.getUsedBytes() * share));
    usage.outdated = share < 1;
    usage.changedSinceScan = true;
  }

  private boolean dropIfUnmetered(QueueUsage usage) {
    if (accounts.get(usage.account.quota.getPrefix()) == usage.account
        && !runtime.catalog.isDeleted(usage.queueId)) {
      return false;
    }
    scanner.cancelScan(usage);
    usage.setUsedBytes(0);
    return true;
  }

  private void writeRow(QueueUsage usage) {
    if (usage.usedBytes == usage.storedBytes || runtime.store.isDiskReserveLow()) {
      return;
    }
    usage.storedBytes = usage.usedBytes;
    KeyRange range = runtime.getQueueRange(usage.queueId);
    RowKey rowKey = RowKey.of(USAGE.id(), range.start());
    if (usage.usedBytes == 0) {
      runtime.store.delete(rowKey);
    } else {
      runtime.store.put(
          rowKey,
          UsageRow.newBuilder()
              .setUsedBytes(usage.usedBytes)
              .setEndKey(range.end())
              .build()
              .toByteString());
    }
  }

  private void sendReport() {
    if (reporting || searchCount > 0) {
      return;
    }
    reporting = true;
    long nowMs = runtime.loop.getMonotonicMs();
    Quotas reportedQuotas = quotas;
    UsageReport.Builder report = UsageReport.newBuilder().setShardId(runtime.shardId);
    accounts.values().forEach(account -> report.addUsages(account.createReport(nowMs)));
    runtime.router.sendToKey(
        RouteKeys.CONTROLLER_KEY,
        ProtobufRequest.of(
            Request.newBuilder()
                .setController(ControllerRequest.newBuilder().setUsageReport(report))),
        response -> {
          reporting = false;
          if (response.hasFailure()) {
            nextReportMs = nowMs;
            return;
          }
          nextReportMs = nowMs + IDLE_REPORT_INTERVAL_MS;
          UsageReport others = response.getController().getUsageReport();
          recordFullQuotas(others.getFullPrefixesList(), reportedQuotas);
          for (QuotaUsage usage : others.getUsagesList()) {
            QuotaAccount account = accounts.get(usage.getPrefix());
            if (account != null) {
              account.recordOthers(usage, others.getIncomplete());
            }
          }
        });
  }

  /** The controller may have compared the usage with any limit since {@code reportedQuotas}. */
  private void recordFullQuotas(List<String> fullPrefixes, Quotas reportedQuotas) {
    minUsedBytesByPrefix.clear();
    for (String prefix : fullPrefixes) {
      Quota earlier = reportedQuotas.byPrefix().get(prefix);
      Quota current = runtime.catalog.getQuotas().byPrefix().get(prefix);
      if (earlier != null && current != null) {
        minUsedBytesByPrefix.put(prefix, Math.min(earlier.getMaxBytes(), current.getMaxBytes()));
      }
    }
  }

  private @Nullable Failure countRefusal(@Nullable Failure failure) {
    if (failure != null) {
      runtime.metrics.quotaRefusals.increment();
    }
    return failure;
  }
}
