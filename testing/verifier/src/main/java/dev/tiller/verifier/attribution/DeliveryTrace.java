package dev.tiller.verifier.attribution;

import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.internal.lease.GrantedMessage;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.verifier.time.RunClock;
import java.nio.ByteBuffer;

/** The times of one delivery, in milliseconds from the start of the run. */
public record DeliveryTrace(
    MessageTrace origin,
    int shardId,
    int partIndex,
    boolean redelivered,
    int createdMs,
    int storedMs,
    int deliveredMs,
    int handledMs) {
  /** Traces a message that is delivered now, to a handler that will take {@code handlerUs}. */
  public static DeliveryTrace create(
      MessageTrace origin,
      int createdMs,
      ReceivedMessage message,
      int partIndex,
      RunClock clock,
      long nowUs,
      long handlerUs) {
    int nowMs = (int) (nowUs / 1000);
    // A backlog precedes the run, and the clocks of the machines may differ.
    int startMs = Math.min(nowMs, Math.max(0, createdMs));
    long storedMs = clock.toElapsedMs(message.storedAt().toEpochMilli());
    return new DeliveryTrace(
        origin,
        ((GrantedMessage) message).getOriginShardId(),
        partIndex,
        message.attempt() > 1,
        startMs,
        (int) Math.min(nowMs, Math.max(startMs, storedMs)),
        nowMs,
        (int) ((nowUs + handlerUs) / 1000));
  }

  public static DeliveryTrace readFrom(ByteBuffer in) {
    return new DeliveryTrace(
        MessageTrace.readFrom(in),
        in.getInt(),
        in.getShort(),
        in.get() != 0,
        in.getInt(),
        in.getInt(),
        in.getInt(),
        in.getInt());
  }

  public void writeTo(ByteBuffer out) {
    origin.writeTo(out);
    out.putInt(shardId).putShort((short) partIndex).put((byte) (redelivered ? 1 : 0));
    out.putInt(createdMs).putInt(storedMs).putInt(deliveredMs).putInt(handledMs);
  }

  /** Returns the trace for the outputs of this delivery. */
  public MessageTrace createOutputTrace() {
    return new MessageTrace(partIndex, shardId, findLongestSegment(0, handledMs));
  }

  /** Returns the segment that covers most of an interval that ends no later than the commit. */
  Segment findLongestSegment(int fromMs, int toMs) {
    Segment arrival =
        new Segment(
            origin.sourceShardId() == WaitSampler.NO_SHARD
                ? Segment.Kind.SEND
                : Segment.Kind.OUTPUT,
            shardId,
            origin.sourceShardId(),
            origin.partIndex(),
            createdMs,
            storedMs - createdMs);
    Segment.Kind grantKind = redelivered ? Segment.Kind.REDELIVERY : Segment.Kind.GRANT;
    return origin
        .longestSegment()
        .selectLonger(arrival, fromMs, toMs)
        .selectLonger(createSegment(grantKind, storedMs, deliveredMs), fromMs, toMs)
        .selectLonger(createSegment(Segment.Kind.HANDLER, deliveredMs, handledMs), fromMs, toMs)
        .selectLonger(createSegment(Segment.Kind.COMMIT, handledMs, toMs), fromMs, toMs);
  }

  private Segment createSegment(Segment.Kind kind, int startMs, int endMs) {
    return new Segment(kind, shardId, WaitSampler.NO_SHARD, partIndex, startMs, endMs - startMs);
  }
}
