package dev.tiller.verifier.measurement;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The mergeable measurements of some clients.
 *
 * @param seconds one element per second from the start of the run
 * @param backlogDrainUs when the last effect of a backlog message was committed
 */
public record Measurements(
    Map<Event, Long> counts, List<Step> steps, List<Second> seconds, long backlogDrainUs) {

  /**
   * One measured interval.
   *
   * @param latencies a compressed histogram, in microseconds, of the sends scheduled in the
   *     interval
   * @param sendLatencies the same for the replies to those sends
   */
  @SuppressWarnings("ArrayRecordComponent") // Jackson writes the array as Base64.
  public record Step(
      long sendCount, long commitCount, long maxStallUs, byte[] latencies, byte[] sendLatencies) {
    static byte[] encodeLatencies(Histogram histogram) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity() * 2);
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      return Arrays.copyOf(buffer.array(), length);
    }

    static Histogram decodeLatencies(byte[] latencies) {
      try {
        Histogram decoded = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(latencies), 0);
        decoded.setAutoResize(true);
        return decoded;
      } catch (DataFormatException e) {
        throw new IllegalArgumentException("the latency histogram is corrupt", e);
      }
    }

    private Step mergeWith(Step other) {
      return new Step(
          sendCount + other.sendCount,
          commitCount + other.commitCount,
          Math.max(maxStallUs, other.maxStallUs),
          mergeLatencies(latencies, other.latencies),
          mergeLatencies(sendLatencies, other.sendLatencies));
    }

    private static byte[] mergeLatencies(byte[] first, byte[] second) {
      Histogram merged = decodeLatencies(first);
      merged.add(decodeLatencies(second));
      return encodeLatencies(merged);
    }
  }

  /**
   * The commits that were answered in one second.
   *
   * @param timed the last-stage commits, which have a latency
   * @param slow those with a latency above {@link Recorder#SLOW_LATENCY_US}
   * @param stallMs the longest stall that began in this second
   */
  public record Second(long commits, long timed, long slow, long maxMs, long stallMs) {
    private Second mergeWith(Second other) {
      return new Second(
          commits + other.commits,
          timed + other.timed,
          slow + other.slow,
          Math.max(maxMs, other.maxMs),
          Math.max(stallMs, other.stallMs));
    }
  }

  public long countEvents(Event event) {
    return counts.getOrDefault(event, 0L);
  }

  public Measurements mergeWith(Measurements other) {
    Map<Event, Long> mergedCounts = new EnumMap<>(Event.class);
    for (Event event : Event.values()) {
      mergedCounts.put(event, countEvents(event) + other.countEvents(event));
    }
    return new Measurements(
        mergedCounts,
        mergeByIndex(steps, other.steps, Step::mergeWith),
        mergeByIndex(seconds, other.seconds, Second::mergeWith),
        Math.max(backlogDrainUs, other.backlogDrainUs));
  }

  private static <T> List<T> mergeByIndex(List<T> first, List<T> second, BinaryOperator<T> merger) {
    List<T> merged = new ArrayList<>(first.size() > second.size() ? first : second);
    for (int index = 0; index < Math.min(first.size(), second.size()); index++) {
      merged.set(index, merger.apply(first.get(index), second.get(index)));
    }
    return merged;
  }
}
