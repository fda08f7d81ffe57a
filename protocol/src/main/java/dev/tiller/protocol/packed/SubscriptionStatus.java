package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;

/**
 * What a shard tells a worker with each group of grants, which may be empty.
 *
 * @param returnedCredit the answer to a recall, or {@link #NO_RECALL}
 * @param backlog the ready keys of the subscribed queues that lack credit on this shard: a hint to
 *     move credit here
 * @param backlogAgeS about how long the backlog's next messages have waited, rounded down
 */
public record SubscriptionStatus(int returnedCredit, int backlog, int backlogAgeS) {
  public static final int NO_RECALL = -1;

  public boolean answersRecall() {
    return returnedCredit >= 0;
  }

  static SubscriptionStatus readFrom(BufferReader reader) {
    return new SubscriptionStatus(reader.readInt(), reader.readInt(), reader.readInt());
  }

  void writeTo(BufferWriter writer) {
    writer.writeInt(returnedCredit);
    writer.writeInt(backlog);
    writer.writeInt(backlogAgeS);
  }
}
