package dev.tiller.replication.peer;

import dev.tiller.shard.DiskReserve;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.FrameParts;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;

/** Encodes one {@link PeerFrame}. It holds buffers until {@link #discard}. Not thread-safe. */
public final class PeerFrameWriter {
  private final FrameParts parts = new FrameParts();
  private final BufferWriter writer = parts.getWriter();
  private int messageCount;

  public PeerFrameWriter() {
    writer.reserveBytes(Long.BYTES + 1);
  }

  public int getSizeBytes() {
    return parts.getSizeBytes();
  }

  public int getMessageCount() {
    return messageCount;
  }

  public void addMessage(ShardMessage message) {
    messageCount++;
    if (message instanceof ShardMessage.Raft raft) {
      writer.writeByte(PeerFrame.RAFT_MESSAGE);
      writer.writeVarint(raft.shardId());
      RaftCodec.writeMessage(parts, raft.message());
    } else if (message instanceof ShardMessage.Control control) {
      writer.writeByte(PeerFrame.CONTROL_MESSAGE);
      writer.writeVarint(control.message().getSerializedSize());
      writer.writeMessage(control.message());
    }
  }

  /** Sets the frame's header and returns its parts, borrowed until {@link #discard}. */
  public List<SharedBuffer> completeFrame(
      long drainBytesPerMs, DiskReserve reserve, int logDelayMs) {
    int delayUnits = Math.min(logDelayMs, PeerFrame.MAX_LOG_DELAY_MS) / PeerFrame.LOG_DELAY_UNIT_MS;
    writer.setLong(0, drainBytesPerMs);
    writer.setByte(
        Long.BYTES, delayUnits << PeerFrame.RESERVE_BITS | PeerFrame.RESERVES.indexOf(reserve));
    return parts.listParts();
  }

  public void discard() {
    parts.discard();
  }
}
