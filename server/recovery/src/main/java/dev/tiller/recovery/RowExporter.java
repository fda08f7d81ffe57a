package dev.tiller.recovery;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.enqueue.DelayedRows;
import dev.tiller.queue.enqueue.UnindexedTimers;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TailRow;
import dev.tiller.queue.outbox.OutboxRows;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.TailPartitionRow;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Reads the messages and states of a replica whose other rows are too old to serve from. */
public final class RowExporter {
  /** Receives each key's messages in order, and then the states. */
  public interface Sink {
    Sink DISCARD =
        new Sink() {
          @Override
          public void writeMessage(
              String queue, ByteString key, List<Header> headers, ByteString body, long delayMs) {}

          @Override
          public void writeState(String queue, ByteString key, ByteString state) {}
        };

    /** Takes an empty {@code key} for an unkeyed message, and a {@code delayMs} from now. */
    void writeMessage(
        String queue, ByteString key, List<Header> headers, ByteString body, long delayMs)
        throws IOException;

    void writeState(String queue, ByteString key, ByteString state) throws IOException;
  }

  private final ClusterMetadata metadata;
  private final Sink sink;

  RowExporter(ClusterMetadata metadata, Sink sink) {
    this.metadata = metadata;
    this.sink = sink;
  }

  void exportRows(RowScanner rows, KeyRange range) throws IOException {
    exportTailRows(rows, range, true);
    for (Row row : scanExistingQueues(rows, Tables.MESSAGE, range)) {
      StoredMessage message = StoredMessage.readRow(SharedBuffer.copyOf(row.value()));
      exportMessage(rows, row, MessageGaps.getOwner(row.key()), message);
    }
    exportTailRows(rows, range, false);
    for (Row row : scanExistingQueues(rows, Tables.DELAYED_MESSAGE, range)) {
      exportDelayedMessage(
          row, DelayedRows.parseRecord(row.value()).getMessage(), DelayedRows.getDueMs(row.key()));
    }
    for (Row row : scanExistingQueues(rows, Tables.TIMER, range)) {
      TimerRow timer = RowCodec.parseRow(TimerRow.parser(), row.value());
      if (timer.hasRecord()) {
        exportDelayedMessage(
            row, UnindexedTimers.parseRecord(row.key(), timer).getMessage(), timer.getDueMs());
      }
    }
    exportOutbox(rows, range);
    for (Row row : scanExistingQueues(rows, Tables.STATE, range)) {
      sink.writeState(getQueueName(row), row.key().suffix(), row.value());
    }
  }

  /** The input of a prepared commit is still a message, and its outputs are not in the outbox. */
  private void exportOutbox(RowScanner rows, KeyRange range) throws IOException {
    for (Row row : rows.scanTable(Tables.OUTBOX, range)) {
      OutboxRows.Value value = OutboxRows.parseValue(row.value());
      if (value.isPrepare()) {
        continue;
      }
      OutgoingMessage message =
          RecordView.readContent(new BufferReader().reset(value.content())).getMessage();
      int queueId = RouteKeys.getQueueId(message.getRouteKey());
      if (queueId >= 0 && !metadata.isDeleted(queueId)) {
        sink.writeMessage(
            getQueueName(queueId),
            message.getKey(),
            message.getHeadersList(),
            message.getBody(),
            message.getDelayMs());
      }
    }
  }

  private void exportDelayedMessage(Row row, OutgoingMessage message, long dueMs)
      throws IOException {
    long delayMs = Math.max(0, dueMs - System.currentTimeMillis());
    sink.writeMessage(
        getQueueName(row), message.getKey(), message.getHeadersList(), message.getBody(), delayMs);
  }

  /**
   * A referenced row holds the first message of its key, and waiting ones follow its other rows.
   */
  private void exportTailRows(RowScanner rows, KeyRange range, boolean admitted)
      throws IOException {
    // A partition's rows are under its first route key, which may be below the range.
    long queueStart = RouteKeys.getQueueStart(RouteKeys.getQueueId(range.start()));
    KeyRange storedRange = new KeyRange(queueStart, range.end());
    Map<Long, TailPartitionRow> partitions = TailRepair.readPartitions(rows, storedRange);
    for (Row row : scanExistingQueues(rows, Tables.TAIL, storedRange)) {
      TailRow tailRow = TailRow.wrapRow(row);
      TailPartitionRow partition =
          partitions.getOrDefault(row.key().routeKey(), TailPartitionRow.getDefaultInstance());
      if (admitted == (tailRow.position() <= TailRepair.getCursor(partition))
          && range.contains(tailRow.getRouteKey())
          && (!admitted || isReferenced(rows, tailRow))) {
        exportMessage(rows, row, tailRow.getOwnerRowKey(), tailRow.readMessage());
      }
    }
  }

  private static boolean isReferenced(RowScanner rows, TailRow tailRow) {
    long routeKey = tailRow.getRouteKey();
    return Iterables.any(
        rows.scanTable(Tables.KEY, new KeyRange(routeKey, routeKey + 1)),
        row ->
            RowCodec.parseRow(KeyRow.parser(), row.value()).getHeadTailPosition()
                == tailRow.position());
  }

  private void exportMessage(RowScanner rows, Row row, RowKey owner, StoredMessage message)
      throws IOException {
    // A synthetic key never hashes to its route key.
    boolean isKeyed = RouteKeys.ofKey(getQueueId(row), owner.suffix()) == owner.routeKey();
    sink.writeMessage(
        getQueueName(row),
        isKeyed ? owner.suffix() : ByteString.EMPTY,
        message.content().copyHeaders(),
        readBody(rows, owner.routeKey(), message),
        0);
  }

  /** Data format 1 has some bodies in rows of their own. */
  private static ByteString readBody(RowScanner rows, long routeKey, StoredMessage message) {
    long bodyNumber = message.attributes().getBodyNumber();
    if (bodyNumber != 0) {
      for (Row body : rows.scanTable(Tables.BODY, new KeyRange(routeKey, routeKey + 1))) {
        if (Tables.getLeadingNumber(body.key()) == bodyNumber) {
          return body.value();
        }
      }
    }
    return message.content().getBody().copyToByteString();
  }

  private Iterable<Row> scanExistingQueues(RowScanner rows, int table, KeyRange range) {
    return Iterables.filter(
        rows.scanTable(table, range), row -> !metadata.isDeleted(getQueueId(row)));
  }

  private String getQueueName(Row row) {
    return getQueueName(getQueueId(row));
  }

  private String getQueueName(int queueId) {
    QueueDescriptor queue = metadata.findQueue(queueId);
    return queue == null ? CatalogRepair.CREATED_QUEUE_PREFIX + queueId : queue.getName();
  }

  private static int getQueueId(Row row) {
    return RouteKeys.getQueueId(row.key().routeKey());
  }
}
