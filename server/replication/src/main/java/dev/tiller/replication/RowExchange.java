package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.RowReply;
import dev.tiller.replication.format.RowRequest;
import dev.tiller.replication.format.SnapshotRow;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.RepairableStore;
import dev.tiller.replication.store.StoreKey;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Completes a damaged leader's rows from the other replicas when none of them is intact either.
 * Such a shard serves no client, so its replicas reach the same applied index, and then have the
 * same rows. The leader replaces its rows by those that it receives, in its store and so in that
 * store's copy.
 *
 * <p>Replicas with equal rows have about equal blocks, so bits that flip in different rows can make
 * one range unreadable on all. Each then corrects its block by the checksum, if necessary with the
 * bytes of the others' damaged blocks, and the leader takes the rows on which two agree. Owned by
 * the shard's loop.
 */
final class RowExchange {
  private final RaftNode node;
  private final ReplicaRows rows;
  private final OpenStorage storage;
  private final Executor loop;
  private final int pageBytes;
  private @Nullable RowRequest unansweredRequest;

  /** The corrected replies to {@link #unansweredRequest}, by sender ID. */
  private final Map<Integer, RowReply> unconfirmedReplies = new HashMap<>();

  /** The damaged bytes in the replies to {@link #unansweredRequest}, by sender ID. */
  private final Map<Integer, ByteString> references = new TreeMap<>();

  RowExchange(RaftNode node, ReplicaRows rows, OpenStorage storage, Executor loop, int pageBytes) {
    this.node = node;
    this.rows = rows;
    this.storage = storage;
    this.loop = loop;
    this.pageBytes = pageBytes;
  }

  /** Asks for the first rows that the copy lacks, or runs {@code onComplete} if it lacks none. */
  void requestMissingRows(Consumer<RowRequest> sender, Runnable onComplete) {
    RowRequest.Builder request = RowRequest.newBuilder().setAppliedIndex(node.getAppliedIndex());
    KeyRange range = rows.getRange();
    runOnAppliedState(
        () -> {
          ByteString key =
              storage.getStore().isDamaged()
                  ? storage.getStore().getOrStartCopy().findPendingKey(range)
                  : null;
          if (key == null) {
            // The replica that supplied the rows may be discarded next.
            storage.getWriter().flushStore(() -> loop.execute(onComplete));
          } else {
            loop.execute(() -> sendRequest(request.setStartKey(key).build(), sender));
          }
        });
  }

  /**
   * Replies with the requested rows that precede this replica's own damage or, without any, with
   * corrected ones.
   */
  void onRequest(RowRequest request, Consumer<RowReply> sender) {
    if (!matchesAppliedState(request)) {
      return;
    }
    ByteString endKey = getEndKey(request);
    runOnAppliedState(
        () -> {
          RepairableStore store = storage.getStore();
          ByteString startKey = request.getStartKey();
          RowReply.Builder reply = RowReply.newBuilder().setRequest(removeReferences(request));
          ScanResult page = readPage(size -> store.scanOnce(startKey, endKey, size), pageBytes);
          if (page == null) {
            List<ByteString> damagedBytes = new ArrayList<>();
            page =
                readPage(
                    size ->
                        store.scanWithCorrection(
                            startKey, endKey, size, request.getReferencesList(), damagedBytes::add),
                    pageBytes);
            if (!damagedBytes.isEmpty()) {
              RowReply reference =
                  reply.clone().setLimitReached(true).setDamagedBytes(damagedBytes.get(0)).build();
              loop.execute(() -> sender.accept(reference));
            }
            reply.setCorrected(true);
          }
          if (page != null) {
            reply.setLimitReached(page.limitReached());
            page.rows()
                .forEach(
                    row ->
                        reply.addRows(
                            SnapshotRow.newBuilder().setKey(row.key()).setValue(row.value())));
            loop.execute(() -> sender.accept(reply.build()));
          }
        });
  }

  /** Stores the first reliable reply to the last request, and returns whether this is that one. */
  boolean acceptReply(int senderId, RowReply reply) {
    RowRequest request = removeReferences(reply.getRequest());
    if (!reply.getDamagedBytes().isEmpty() && Objects.equals(request, unansweredRequest)) {
      references.put(senderId, reply.getDamagedBytes());
    }
    List<KeyValue> received =
        reply.getRowsList().stream()
            .map(row -> new KeyValue(row.getKey(), row.getValue()))
            .toList();
    if (!Objects.equals(request, unansweredRequest)
        || !matchesAppliedState(request)
        || (reply.getLimitReached() && received.isEmpty())
        || !received.stream()
            .allMatch(
                row ->
                    StoreKey.createRange(request.getStartKey(), getEndKey(request))
                        .contains(new StoreKey(row.key())))) {
      return false;
    }
    if (reply.getCorrected()) {
      RowReply comparable = reply.toBuilder().setRequest(request).build();
      unconfirmedReplies.put(senderId, comparable);
      if (Collections.frequency(unconfirmedReplies.values(), comparable) < 2) {
        return false;
      }
    }
    unansweredRequest = null;
    unconfirmedReplies.clear();
    references.clear();
    ScanResult page = new ScanResult(received, reply.getLimitReached());
    CheckpointBatch batch = new CheckpointBatch();
    batch.deleteRange(
        request.getStartKey(), page.limitReached() ? page.getResumeKey() : getEndKey(request));
    received.forEach(row -> batch.put(row.key(), row.value()));
    rows.writeCheckpoint();
    // A held insertion that was omitted would cancel the deletion of the row that is stored here.
    rows.committedEntries.discardEntries();
    storage.getWriter().writeBatch(batch);
    return true;
  }

  private void sendRequest(RowRequest request, Consumer<RowRequest> sender) {
    if (!Objects.equals(request, unansweredRequest)) {
      unconfirmedReplies.clear();
      references.clear();
    }
    unansweredRequest = request;
    sender.accept(request.toBuilder().addAllReferences(references.values()).build());
  }

  private static RowRequest removeReferences(RowRequest request) {
    return request.toBuilder().clearReferences().build();
  }

  private boolean matchesAppliedState(RowRequest request) {
    return request.getAppliedIndex() == node.getAppliedIndex()
        && RowKeys.isInRange(request.getStartKey(), rows.getRange());
  }

  private ByteString getEndKey(RowRequest request) {
    return RowKeys.encodeBound(
        RowKeys.decodeKey(request.getStartKey()).table(), rows.getRange().end());
  }

  /** Runs {@code task} on the checkpoint writer while the store shows the current applied state. */
  private void runOnAppliedState(Runnable task) {
    rows.writeCheckpoint();
    storage.getWriter().submitTask(task);
  }

  /** Halves {@code maxBytes} until {@code scan} succeeds, or returns null. */
  private static @Nullable ScanResult readPage(IntFunction<ScanResult> scan, int maxBytes) {
    try {
      return scan.apply(maxBytes);
    } catch (CorruptionException e) {
      return maxBytes == 1 ? null : readPage(scan, maxBytes / 2);
    }
  }
}
