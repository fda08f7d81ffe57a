package dev.tiller.recovery;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.enqueue.DelayedRows;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.IOException;
import java.util.List;

/** Reads the messages and states of a replica whose other rows are too old to serve from. */
public final class RowExporter {
  /** Receives each key's messages in order, and then the states. */
  public interface Sink {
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
    for (Row row : scanExistingQueues(rows, Tables.MESSAGE, range)) {
      long routeKey = row.key().routeKey();
      StoredMessage message = StoredMessage.readRow(SharedBuffer.copyOf(row.value()));
      ByteString key = MessageGaps.getOwner(row.key()).suffix();
      // A synthetic key never hashes to its route key.
      boolean isKeyed = RouteKeys.ofKey(RouteKeys.getQueueId(routeKey), key) == routeKey;
      sink.writeMessage(
          getQueueName(row),
          isKeyed ? key : ByteString.EMPTY,
          message.content().copyHeaders(),
          readBody(rows, routeKey, message),
          0);
    }
    for (Row row : scanExistingQueues(rows, Tables.DELAYED_MESSAGE, range)) {
      OutgoingMessage message = DelayedRows.parseRecord(row.value()).getMessage();
      long delayMs = Math.max(0, DelayedRows.getDueMs(row.key()) - System.currentTimeMillis());
      sink.writeMessage(
          getQueueName(row),
          message.getKey(),
          message.getHeadersList(),
          message.getBody(),
          delayMs);
    }
    for (Row row : scanExistingQueues(rows, Tables.STATE, range)) {
      sink.writeState(getQueueName(row), row.key().suffix(), row.value());
    }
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
    QueueDescriptor queue = metadata.findQueue(getQueueId(row));
    return queue == null ? CatalogRepair.CREATED_QUEUE_PREFIX + getQueueId(row) : queue.getName();
  }

  private static int getQueueId(Row row) {
    return RouteKeys.getQueueId(row.key().routeKey());
  }
}
