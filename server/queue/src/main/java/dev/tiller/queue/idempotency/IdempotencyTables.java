package dev.tiller.queue.idempotency;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.Idempotency;
import dev.tiller.queue.runtime.TableDescriptor;
import dev.tiller.shard.RowKey;
import java.nio.ByteBuffer;

/** The tables of idempotent sends and the keys of their rows, which are part of the format. */
public final class IdempotencyTables {
  /** By route key, namespace (u8), size of the ordering key (u16), that key and idempotency key. */
  public static final TableDescriptor RECORDS = new TableDescriptor(21, TableDescriptor.Scope.KEY);

  /** The horizon and the progress of trimming. */
  public static final TableDescriptor QUEUES = new TableDescriptor(22, TableDescriptor.Scope.QUEUE);

  private static final int KEY_OFFSET = Byte.BYTES + Short.BYTES;

  private IdempotencyTables() {}

  static RowKey createRecordKey(MessageView message, Idempotency idempotency) {
    int keyBytes = message.key().getLength();
    ByteString idempotencyKey = idempotency.getKey();
    byte[] suffix = new byte[KEY_OFFSET + keyBytes + idempotencyKey.size()];
    ByteBuffer.wrap(suffix).put((byte) idempotency.getNamespaceValue()).putShort((short) keyBytes);
    message.key().getBytes(0, suffix, KEY_OFFSET, keyBytes);
    idempotencyKey.copyTo(suffix, KEY_OFFSET + keyBytes);
    return new RowKey(RECORDS.id(), message.routeKey(), UnsafeByteOperations.unsafeWrap(suffix));
  }
}
