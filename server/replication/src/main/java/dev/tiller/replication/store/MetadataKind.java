package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.KeyValue;
import dev.tiller.storage.checkpoint.ScanResult;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;

/**
 * The records that the checkpoint store holds besides rows. A key is a zero byte, which no table
 * uses, the kind's code and the record's name.
 */
public enum MetadataKind {
  /** The {@code HardState} of a shard. */
  HARD_STATE(1),
  /** The {@code ShardCheckpoint} of a shard whose rows are complete. */
  CHECKPOINT(2),
  /** The {@code RouteRange} of a shard whose snapshot or staged rows are partly written. */
  PARTIAL_SNAPSHOT(3),
  /**
   * Marks a shard whose rows this broker skipped or discarded, and did not lose. The value is a
   * {@code RouteRange} that includes the shard's range at that time.
   */
  SKIPPED_SPLIT(4),
  /** A record of the control agent. */
  LOCAL_RECORD(5),
  /** The position before which the WAL is not needed: one unnamed {@code Int64Value}. */
  WAL_POSITION(6),
  /** Marks a replica that received rows while it was empty, and has not been verified since. */
  EMPTY_REPLICA(7);

  static final byte FIRST_KEY_BYTE = 0;

  private static final int PREFIX_BYTES = 2;
  private static final int PAGE_ROW_COUNT = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  private final int code;

  MetadataKind(int code) {
    this.code = code;
  }

  /** Returns the key of the record with {@code name}. */
  public ByteString createKey(ByteString name) {
    return createPrefix(code).concat(name);
  }

  /** Returns the key of a shard's record. */
  public ByteString createKey(int shardId) {
    return createKey(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, shardId)));
  }

  /** Passes the name and value of each record to {@code consumer}. It blocks. */
  public void readRecords(CheckpointReader store, BiConsumer<ByteString, ByteString> consumer) {
    ByteString startKey = createPrefix(code);
    while (true) {
      ScanResult page = store.scan(startKey, createPrefix(code + 1), PAGE_ROW_COUNT, PAGE_BYTES);
      for (KeyValue row : page.rows()) {
        consumer.accept(row.key().substring(PREFIX_BYTES), row.value());
      }
      if (!page.limitReached()) {
        return;
      }
      startKey = page.getResumeKey();
    }
  }

  /** Passes the shard ID and value of each record to {@code consumer}. It blocks. */
  public void readShardRecords(CheckpointReader store, BiConsumer<Integer, ByteString> consumer) {
    readRecords(
        store, (name, value) -> consumer.accept(name.asReadOnlyByteBuffer().getInt(), value));
  }

  boolean matchesKey(ByteString key) {
    return key.startsWith(createPrefix(code));
  }

  /** Inverts {@link #createKey(int)}. */
  static int parseShardId(ByteString key) {
    return key.substring(PREFIX_BYTES).asReadOnlyByteBuffer().getInt();
  }

  private static ByteString createPrefix(int code) {
    return ByteString.copyFrom(new byte[] {FIRST_KEY_BYTE, (byte) code});
  }
}
