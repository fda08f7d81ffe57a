package dev.tiller.replication.peer;

import dev.tiller.replication.format.PeerMessage;
import dev.tiller.shard.DiskReserve;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What one event loop has for one broker in one iteration. {@link PeerFrameWriter} encodes it.
 *
 * <pre>
 * frame   = drainBytesPerMs:int64 (logDelay:uint6 reserve:uint2) message*
 * message = 0 length:varint PeerMessage | 1 shardId:varint raftMessage
 * </pre>
 *
 * @param drainBytesPerMs positive if the sender has only its reserved disk space left: the message
 *     bytes per millisecond that each of its shards may deliver
 * @param logDelayMs how long the sender's writes wait for its disk, up to 252; 0 below feature
 *     level 5
 */
public record PeerFrame(
    long drainBytesPerMs, DiskReserve reserve, int logDelayMs, List<ShardMessage> messages) {
  static final int CONTROL_MESSAGE = 0;
  static final int RAFT_MESSAGE = 1;

  static final int RESERVE_BITS = 2;
  static final int LOG_DELAY_UNIT_MS = 4;
  static final int MAX_LOG_DELAY_MS = (0xff >> RESERVE_BITS) * LOG_DELAY_UNIT_MS;

  static final List<DiskReserve> RESERVES = List.of(DiskReserve.values());

  /**
   * Decodes a frame, whose entries stay valid as long as {@code encoded}.
   *
   * @throws MalformedBufferException if it is malformed
   */
  public static PeerFrame decodeFrame(SharedBuffer encoded) {
    BufferReader reader = new BufferReader().reset(encoded);
    long drainBytesPerMs = reader.readLong();
    int diskState = reader.readUnsignedByte();
    int reserveIndex = diskState & ((1 << RESERVE_BITS) - 1);
    if (reserveIndex >= RESERVES.size()) {
      throw new MalformedBufferException("unknown disk reserve " + reserveIndex);
    }
    PeerFrame frame =
        new PeerFrame(
            drainBytesPerMs,
            RESERVES.get(reserveIndex),
            (diskState >> RESERVE_BITS) * LOG_DELAY_UNIT_MS,
            new ArrayList<>());
    while (reader.hasRemaining()) {
      int type = reader.readUnsignedByte();
      frame.messages.add(
          switch (type) {
            case CONTROL_MESSAGE ->
                new ShardMessage.Control(
                    reader.readMessage(PeerMessage.parser(), reader.readVarint()));
            case RAFT_MESSAGE ->
                new ShardMessage.Raft(reader.readVarint(), RaftCodec.readMessage(reader));
            default -> throw new MalformedBufferException("unknown peer message type " + type);
          });
    }
    return frame;
  }
}
