package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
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

  WalAppender(WriteAheadLog log, Executor executor, LongConsumer onDurable) {
    this.log = log;
    this.executor = executor;
    this.onDurable = onDurable;
  }

  /** Appends a record whose payload is the serialized {@code message}. */
  public long append(MessageLite message) {
    return log.appendRecord(this, message.getSerializedSize(), message::writeTo);
  }

  /** Appends a record whose payload is {@code header} followed by {@code body}. */
  public long append(ByteString header, ByteString body) {
    return log.appendRecord(
        this,
        Math.addExact(header.size(), body.size()),
        output -> {
          output.writeRawBytes(header);
          output.writeRawBytes(body);
        });
  }

  void notifyDurable(long durablePosition) {
    try {
      executor.execute(() -> onDurable.accept(durablePosition));
    } catch (RejectedExecutionException e) {
      LOG.debug("Appender's executor stopped before durable position {}", durablePosition, e);
    }
  }
}
