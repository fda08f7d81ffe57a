package dev.tiller.controller.metadata;

import com.google.protobuf.ByteString;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.RowKey;
import java.nio.ByteBuffer;

/**
 * Derives the identity of a metadata record, which is also its row key in the controller's shard.
 */
public final class RecordKeys {
  /** The only table of the controller's shard. */
  public static final int TABLE = 1;

  /** The name of the local record with a broker's {@code SavedMembership}. */
  public static final String MEMBERSHIP_RECORD_NAME = "membership";

  private RecordKeys() {}

  /** Returns the key that all versions of {@code record} and its tombstone share. */
  public static RowKey getKey(MetadataRecord record) {
    ByteString identifier =
        switch (record.getBodyCase()) {
          case CLUSTER -> ByteString.EMPTY;
          case BROKER -> encodeId(record.getBroker().getBrokerId());
          case SHARD -> encodeId(record.getShard().getRoute().getShardId());
          case QUEUE -> encodeId(record.getQueue().getQueue().getQueueId());
          case TOKEN -> record.getToken().getSecretHash();
          case QUOTA -> record.getQuota().getPrefixBytes();
          case BODY_NOT_SET ->
              throw new IllegalStateException(
                  "metadata record "
                      + record.getVersion()
                      + " has a type that this release does not know");
        };
    ByteString type = ByteString.copyFrom(new byte[] {(byte) record.getBodyCase().getNumber()});
    return new RowKey(TABLE, RouteKeys.CONTROLLER_KEY, type.concat(identifier));
  }

  private static ByteString encodeId(int id) {
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(id).array());
  }
}
