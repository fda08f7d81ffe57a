package dev.tiller.verifier.attribution;

import dev.tiller.protocol.waits.WaitSampler;
import java.nio.ByteBuffer;

/**
 * What a payload carries of its message's past, if it has room.
 *
 * @param partIndex the load part that created the message, or -1 if it is unknown
 * @param sourceShardId the shard of the commit that created it, or {@link WaitSampler#NO_SHARD}
 * @param longestSegment between the scheduled send and the creation of this message
 */
public record MessageTrace(int partIndex, int sourceShardId, Segment longestSegment) {
  private static final int BYTES = Short.BYTES + Integer.BYTES + Segment.BYTES;

  /**
   * Starts the trace of a send.
   *
   * @param backPressured whether unresolved sends, rather than the generator, cause any delay
   */
  public static MessageTrace ofSend(
      int partIndex, long scheduledUs, int createdMs, boolean backPressured) {
    Segment.Kind kind = backPressured ? Segment.Kind.BACK_PRESSURE : Segment.Kind.SCHEDULE;
    return createTrace(kind, partIndex, scheduledUs, createdMs);
  }

  /** Reads a trace, or returns one that attributes nothing if {@code in} is too short. */
  public static MessageTrace readFrom(ByteBuffer in, long scheduledUs, int createdMs) {
    return in.remaining() < BYTES
        ? createTrace(Segment.Kind.UNTRACED, -1, scheduledUs, createdMs)
        : readFrom(in);
  }

  static MessageTrace readFrom(ByteBuffer in) {
    return new MessageTrace(in.getShort(), in.getInt(), Segment.readFrom(in));
  }

  /** Writes nothing if {@code out} is too short. */
  public void writeTo(ByteBuffer out) {
    if (out.remaining() >= BYTES) {
      longestSegment.writeTo(out.putShort((short) partIndex).putInt(sourceShardId));
    }
  }

  private static MessageTrace createTrace(
      Segment.Kind kind, int partIndex, long scheduledUs, int createdMs) {
    return new MessageTrace(
        partIndex,
        WaitSampler.NO_SHARD,
        Segment.createWithoutShard(kind, partIndex, (int) (scheduledUs / 1000), createdMs));
  }
}
