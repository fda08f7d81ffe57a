package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/**
 * What a shard tells a worker with each group of grants, which may be empty.
 *
 * @param returnedCredit the answer to a recall or the unusable credit of a standby, or {@link
 *     #NO_RECALL}
 * @param backlog the ready keys of the subscribed queues that lack credit on this shard: a hint to
 *     move credit here
 * @param backlogAgeMs about how long the backlog's next messages have waited
 * @param standby the worker is assigned to other shards of its queues, and should give this one
 *     credit only for a backlog. The backlog is then only this worker's share.
 */
public record SubscriptionStatus(
    int returnedCredit, int backlog, long backlogAgeMs, boolean standby) {
  public static final int NO_RECALL = -1;
  public static final int SIZE_BYTES = 2 * Integer.BYTES + Long.BYTES + 1;

  public boolean returnsCredit() {
    return returnedCredit >= 0;
  }

  static SubscriptionStatus readFrom(BufferReader reader) {
    return new SubscriptionStatus(
        reader.readInt(), reader.readInt(), reader.readLong(), Fields.readBoolean(reader));
  }

  void writeTo(BufferWriter writer) {
    writer.writeInt(returnedCredit);
    writer.writeInt(backlog);
    writer.writeLong(backlogAgeMs);
    Fields.writeBoolean(writer, standby);
  }
}
