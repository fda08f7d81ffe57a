package dev.tiller.verifier.attribution;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tiller.protocol.waits.WaitSampler;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One interval on a message's path, in milliseconds from the start of the run.
 *
 * @param shardId the shard that has or receives the message, or {@link WaitSampler#NO_SHARD}
 * @param sourceShardId the shard that a transfer comes from, or {@link WaitSampler#NO_SHARD}
 * @param partIndex the load part that sends, receives or commits the message
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Segment(
    Kind kind, int shardId, int sourceShardId, int partIndex, int startMs, int durationMs) {
  static final int BYTES = 1 + 4 * Integer.BYTES + Short.BYTES;

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** docs/internals/attribution.md defines the kinds. */
  public enum Kind {
    UNTRACED,
    SCHEDULE,
    BACK_PRESSURE,
    SEND,
    GRANT,
    REDELIVERY,
    HANDLER,
    OUTPUT,
    COMMIT
  }

  static Segment createWithoutShard(Kind kind, int partIndex, int startMs, int endMs) {
    return new Segment(
        kind, WaitSampler.NO_SHARD, WaitSampler.NO_SHARD, partIndex, startMs, endMs - startMs);
  }

  /** Accepts any bytes, because a damaged payload must reach the verification. */
  static Segment readFrom(ByteBuffer in) {
    Kind kind = KINDS.get(Math.floorMod(in.get(), KINDS.size()));
    return new Segment(kind, in.getInt(), in.getInt(), in.getShort(), in.getInt(), in.getInt());
  }

  void writeTo(ByteBuffer out) {
    out.put((byte) KINDS.indexOf(kind)).putInt(shardId).putInt(sourceShardId);
    out.putShort((short) partIndex).putInt(startMs).putInt(durationMs);
  }

  int computeEndMs() {
    return startMs + durationMs;
  }

  /** Returns the segment that covers more of an interval; this one if both cover the same. */
  Segment selectLonger(Segment other, int fromMs, int toMs) {
    return other.computeOverlapMs(fromMs, toMs) > computeOverlapMs(fromMs, toMs) ? other : this;
  }

  int computeOverlapMs(int fromMs, int toMs) {
    return Math.min(toMs, computeEndMs()) - Math.max(fromMs, startMs);
  }
}
