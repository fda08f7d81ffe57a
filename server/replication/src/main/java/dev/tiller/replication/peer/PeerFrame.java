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
 * frame   = drainBytesPerMs:int64 reserve:uint8 message*
 * message = 0 length:varint PeerMessage | 1 shardId:varint raftMessage
 * </pre>
 *
 * @param drainBytesPerMs positive if the sender has only its reserved disk space left: the message
 *     bytes per millisecond that each of its shards may deliver
 */
public record PeerFrame(long drainBytesPerMs, DiskReserve reserve, List<ShardMessage> messages) {
  static final int CONTROL_MESSAGE = 0;
  static final int RAFT_MESSAGE = 1;

  static final List<DiskReserve> RESERVES = List.of(DiskReserve.values());

  /**
   * Decodes a frame, whose entries stay valid as long as {@code encoded}.
   *
   * @throws MalformedBufferException if it is malformed
   */
  public static PeerFrame decodeFrame(SharedBuffer encoded) {
    BufferReader reader = new BufferReader().reset(encoded);
    PeerFrame frame =
        new PeerFrame(reader.readLong(), reader.readElement(RESERVES), new ArrayList<>());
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
