package dev.tiller.queue.staging;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.FenceStaging;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.StageBodies;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stores the bodies that other shards stage here. Each has a marker row until a message refers to
 * it. A periodic scan deletes the orphans that rejected commits and failed sources leave.
 */
public final class StagedBodyReceiver {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;

  /**
   * Bodies with a lower number were staged before the previous scan, so they are likely orphans.
   */
  private long suspectBelowNumber;

  private long nextScanMs;
  private boolean scanning;

  /** Creates a receiver. */
  public StagedBodyReceiver(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
    scheduleScan();
  }

  /** Handles a {@link StageBodies}. */
  public void onStageBodies(Call call, StageBodies request) {
    if (request.getRouteKeysCount() != request.getBodiesCount()) {
      call.fail(FailureCode.INVALID_REQUEST, "route_keys and bodies differ in length");
      return;
    }
    for (int index = 0; index < request.getRouteKeysCount(); index++) {
      if (!runtime.range.contains(request.getRouteKeys(index))) {
        call.fail(runtime.createWrongShard());
        return;
      }
    }
    if (runtime.store.isDiskFull()) {
      // The bodies of refused commits would occupy space. Without numbers, the outbox carries them.
      runtime.respondAfterCommit(call, Response.newBuilder());
      return;
    }
    ByteString marker = ByteString.copyFrom(Longs.toByteArray(request.getSourceStartKey()));
    long firstNumber = metadata.getRow().getNextNumber();
    for (int index = 0; index < request.getRouteKeysCount(); index++) {
      long routeKey = request.getRouteKeys(index);
      long number = metadata.allocateNumber();
      runtime.store.insert(
          Tables.createKey(Tables.BODY, routeKey, number), request.getBodies(index));
      runtime.store.insert(Tables.createKey(Tables.BODY_MARKER, routeKey, number), marker);
    }
    runtime.metrics.stagedBodies.increment(request.getBodiesCount());
    runtime.respondAfterCommit(
        call,
        Response.newBuilder()
            .setTransfer(TransferResponse.newBuilder().setFirstBodyNumber(firstNumber)));
  }

  /** Starts a scan for orphans if one is due. */
  public void onTick() {
    if (!scanning && runtime.loop.getMonotonicMs() >= nextScanMs) {
      scanning = true;
      TableScan.scanTable(
          runtime, Tables.BODY_MARKER, runtime.range, this::checkPage, this::scheduleScan);
    }
  }

  private void scheduleScan() {
    scanning = false;
    suspectBelowNumber = metadata.getRow().getNextNumber();
    nextScanMs = runtime.loop.getMonotonicMs() + runtime.staging.orphanScanIntervalMs();
  }

  private void checkPage(List<Row> rows, Runnable continuation) {
    Map<Long, List<RowKey>> markersBySource = new TreeMap<>();
    for (Row row : rows) {
      if (Tables.getLeadingNumber(row.key()) < suspectBelowNumber) {
        long sourceStartKey = Longs.fromByteArray(row.value().toByteArray());
        markersBySource.computeIfAbsent(sourceStartKey, unused -> new ArrayList<>()).add(row.key());
      }
    }
    Operation page = new Operation();
    markersBySource.forEach(
        (sourceStartKey, markers) -> fenceSource(sourceStartKey, markers, page));
    page.start(
        markersBySource.isEmpty() ? continuation : () -> runtime.store.afterCommit(continuation));
  }

  private void fenceSource(long sourceStartKey, List<RowKey> markers, Operation page) {
    page.addDependency();
    runtime.sendTransfer(
        sourceStartKey,
        TransferRequest.newBuilder().setFenceStaging(FenceStaging.getDefaultInstance()),
        response ->
            runtime.store.afterCommit(
                () -> {
                  if (!response.hasFailure()) {
                    markers.forEach(marker -> deleteIfOrphaned(marker, page));
                  }
                  page.resolveDependency();
                }));
  }

  private void deleteIfOrphaned(RowKey marker, Operation page) {
    page.addDependency();
    runtime.store.get(
        marker,
        value -> {
          if (value != null) {
            runtime.store.delete(marker);
            runtime.store.delete(new RowKey(Tables.BODY, marker.routeKey(), marker.suffix()));
            runtime.metrics.orphanedBodies.increment();
          }
          page.resolveDependency();
        });
  }
}
