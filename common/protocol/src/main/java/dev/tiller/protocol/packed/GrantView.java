package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lease on a run of one key's messages. It has its own copy of its bytes, on the heap.
 *
 * @param attempt of the first message, from 1. The others are on their first attempt.
 * @param isolated the last attempt of a message whose previous lease expired. It may have crashed
 *     its worker, or shared the worker with a message that did, so it must be processed alone.
 * @param timerName empty unless the first message is a timer. No later one is.
 */
public record GrantView(
    LeaseView lease,
    int leaseMs,
    int attempt,
    boolean isolated,
    String timerName,
    @Nullable SharedBuffer state,
    List<Message> messages) {
  /** A bit of the byte after the attempt. */
  static final int ISOLATED_FLAG = 1;

  /** If this bit is set, the timer's name follows that byte. Protocol 3 does not allow it. */
  static final int TIMER_FLAG = 2;

  /**
   * A message of the run. Its ID is the shard that stored it and that shard's counter.
   *
   * @param storedAtMs the wall clock time of the leader that stored it
   */
  public record Message(int originShardId, long number, long storedAtMs, MessageContent content) {}

  /** Copies and decodes what a {@link GrantWriter} wrote. */
  public static List<GrantView> copyGrants(SharedBuffer encoded) {
    List<GrantView> grants = new ArrayList<>();
    BufferReader reader = new BufferReader().reset(encoded);
    BufferReader grantReader = new BufferReader();
    while (reader.hasRemaining()) {
      int sizeBytes = reader.readInt();
      byte[] copy = encoded.copyToArray(reader.skipBytes(sizeBytes), sizeBytes);
      grants.add(readFrom(grantReader.reset(SharedBuffer.wrap(copy))));
    }
    return grants;
  }

  public int getStateBytes() {
    return state == null ? 0 : state.getLength();
  }

  private static GrantView readFrom(BufferReader reader) {
    LeaseView lease = LeaseView.readFrom(reader);
    int leaseMs = reader.readInt();
    int attempt = reader.readInt();
    int flags = reader.readUnsignedByte();
    if (flags > (ISOLATED_FLAG | TIMER_FLAG)) {
      throw new MalformedBufferException("a grant has the unknown flags " + flags);
    }
    return new GrantView(
        lease,
        leaseMs,
        attempt,
        (flags & ISOLATED_FLAG) != 0,
        (flags & TIMER_FLAG) != 0 ? Fields.readText(reader) : "",
        Fields.readOptionalSlice(reader),
        readMessages(reader));
  }

  private static List<Message> readMessages(BufferReader reader) {
    List<Message> messages = new ArrayList<>(1);
    do {
      messages.add(
          new Message(
              reader.readInt(),
              reader.readLong(),
              reader.readLong(),
              MessageContent.readFrom(reader)));
    } while (reader.hasRemaining());
    return messages;
  }
}
