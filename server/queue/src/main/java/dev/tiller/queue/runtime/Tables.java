package dev.tiller.queue.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.shard.RowKey;
import java.nio.ByteBuffer;
import java.util.List;

/** The tables of a queue shard and the keys of their rows. They are part of the stored format. */
public final class Tables {
  /** One row under the start of the shard's range. */
  public static final int SHARD = 1;

  /** One row for each queue, under the queue's lowest route key within the shard. */
  public static final int QUEUE = 2;

  /** By route key and ordering key. */
  public static final int KEY = 3;

  /** By route key, ordering key and sequence. No row key is ever used twice. */
  public static final int MESSAGE = 4;

  /** By route key and ordering key. */
  public static final int STATE = 5;

  /**
   * By route key and the grant's first token. A token and one more byte name the receipt of a step
   * of a purge or redrive. The token 0 and a redrive's ID name its first cursor in the shard.
   */
  public static final int REVOCATION = 6;

  /** By route key and session number. */
  public static final int ANONYMOUS_SESSION = 7;

  /** By route key and producer name. */
  public static final int NAMED_SESSION = 8;

  /** Under the start of the shard's range, by position. */
  public static final int OUTBOX = 9;

  /** Under the start of the shard's range, by the start of the source's range. */
  public static final int WATERMARK = 10;

  /**
   * Delayed messages of data format 1: under the start of the shard's range, by due time and
   * number.
   */
  public static final int LEGACY_DELAYED = 11;

  /** Staged bodies of data format 1, by route key and number. */
  public static final int BODY = 12;

  /**
   * Under the key of each staged body that no message refers to: the start of its source's range.
   */
  public static final int BODY_MARKER = 13;

  /** By route key, length of the ordering key, ordering key, due time and number. */
  public static final int DELAYED_MESSAGE = 14;

  /** Under the queue's lowest route key within the shard, by due time and number. */
  public static final int DELAY_INDEX = 15;

  /** An empty row for each key whose first message has failed, by route key and ordering key. */
  public static final int STUCK_KEY = 16;

  /** Since when a key with a state has had no commit, by route key and ordering key. */
  public static final int IDLE_STATE = 17;

  /** The last claim of each lock for isolated attempts, by route key. */
  public static final int ISOLATION_LOCK = 18;

  /** The issuers that exceed the shard row: under the start of the range, by first token. */
  public static final int TOKEN_ISSUER = 19;

  /** Rows of data format 3, at most one for each key of {@link #WATERMARK}. Nothing reads them. */
  public static final int EARLIER_WATERMARKS = 20;

  /** By route key, length of the ordering key, ordering key and the timer's name. */
  public static final int TIMER = 25;

  /**
   * Messages without a message row: a list under the lowest route key of each partition of a tail.
   */
  public static final int TAIL = 31;

  /** The keys of {@link #TAIL}: a list under the same route key, with a row for each chunk. */
  public static final int TAIL_INDEX = 32;

  /**
   * The tables above whose rows are deleted page by page with their queue. A feature declares its
   * tables in {@link ShardComponent#getTables} instead.
   */
  public static final List<TableDescriptor> CORE_TABLES =
      List.of(
          new TableDescriptor(DELAY_INDEX, TableDescriptor.Scope.QUEUE),
          new TableDescriptor(STATE, TableDescriptor.Scope.KEY),
          new TableDescriptor(TIMER, TableDescriptor.Scope.KEY),
          new TableDescriptor(IDLE_STATE, TableDescriptor.Scope.KEY));

  private Tables() {}

  /** Returns a key whose suffix is a number. */
  public static RowKey createKey(int table, long routeKey, long number) {
    return createKey(table, routeKey, ByteString.EMPTY, number);
  }

  /** Returns a key whose suffix is {@code prefix} followed by a number. */
  public static RowKey createKey(int table, long routeKey, ByteString prefix, long number) {
    ByteBuffer suffix = ByteBuffer.allocate(prefix.size() + Long.BYTES);
    prefix.copyTo(suffix);
    suffix.putLong(number);
    return new RowKey(table, routeKey, UnsafeByteOperations.unsafeWrap(suffix.array()));
  }

  /** Returns the number with which the suffix of {@code key} starts. */
  public static long getLeadingNumber(RowKey key) {
    return readNumber(key, 0);
  }

  /** Returns the number at {@code offset} in the suffix of {@code key}. */
  public static long readNumber(RowKey key, int offset) {
    long number = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      number = (number << Byte.SIZE) | Byte.toUnsignedLong(key.suffix().byteAt(index));
    }
    return number;
  }
}
