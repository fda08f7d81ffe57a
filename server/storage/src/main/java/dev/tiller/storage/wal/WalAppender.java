package dev.tiller.storage.wal;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop's access to a {@link WriteAheadLog}. Appending copies the payload, does no I/O and
 * returns the record's position. A record is durable once the durable position exceeds its own.
 */
public final class WalAppender {
  private static final Logger LOG = LoggerFactory.getLogger(WalAppender.class);

  private final WriteAheadLog log;
  private final Executor executor;
  private final LongConsumer onDurable;

  /** The position of the last record appended. Guarded by the log's lock. */
  long lastRecordPosition;

  final RecordWriter writer;

  WalAppender(WriteAheadLog log, RecordWriter writer, Executor executor, LongConsumer onDurable) {
    this.log = log;
    this.writer = writer;
    this.executor = executor;
    this.onDurable = onDurable;
  }

  /** Appends a record whose payload is the serialized {@code message}. */
  public long append(MessageLite message) {
    return append(ByteBuffer.allocate(0), ByteBuffer.wrap(message.toByteArray()));
  }

  /** Appends a record whose payload is {@code header} followed by {@code body}, consuming both. */
  public long append(ByteBuffer header, ByteBuffer body) {
    return log.appendRecord(this, header, body);
  }

  void notifyDurable(long durablePosition) {
    try {
      executor.execute(() -> onDurable.accept(durablePosition));
    } catch (RejectedExecutionException e) {
      LOG.debug("Appender's executor stopped before durable position {}", durablePosition, e);
    }
  }
}
