package dev.tiller.verifier.attribution;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tiller.localcluster.Json;
import dev.tiller.protocol.wire.Wait;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What one or more parts contribute to the {@link Attribution} of a run. Times are in milliseconds
 * from its start.
 */
public record Samples(
    List<MessageSample> messages,
    List<StallSample> stalls,
    List<WaitInterval> waits,
    List<Leadership> leaderships,
    List<IncidentCount> incidents,
    List<LoopUsage> loops) {
  public static final Samples EMPTY =
      new Samples(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  /** A message that stands for {@code weight} messages of a similar latency. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record MessageSample(int stepIndex, int latencyMs, long weight, Segment longestSegment) {}

  /**
   * A stall, and where the message that ended it spent most of that time.
   *
   * @param confirmed false if other parts also consume the queue, and may have committed meanwhile
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record StallSample(
      String queue, int startMs, int durationMs, boolean confirmed, Segment segment) {}

  /**
   * An interval in which one stage had waits of a similar duration.
   *
   * @param sourceId the ID of the broker, or for a client's stage the index of the part
   * @param maxWaitMs the longest of those waits
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record WaitInterval(
      Wait.Stage stage,
      int shardId,
      int sourceId,
      int targetId,
      int startMs,
      int lengthMs,
      int maxWaitMs) {
    int computeEndMs() {
      return startMs + lengthMs;
    }

    boolean coversInterval(WaitInterval other) {
      return maxWaitMs > other.maxWaitMs
          && startMs <= other.startMs
          && computeEndMs() >= other.computeEndMs();
    }

    boolean overlapsInterval(long fromMs, long toMs) {
      return startMs <= toMs && computeEndMs() >= fromMs;
    }
  }

  /** The first report in which a broker led a shard. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Leadership(int shardId, int brokerId, int startMs) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record IncidentCount(int stepIndex, String name, long count) {}

  /** The highest values among the loops of a broker or a part, in one step. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record LoopUsage(int stepIndex, boolean broker, Attribution.Usage usage) {}

  public static Samples concatenate(List<Samples> all) {
    return new Samples(
        concatenateLists(all, Samples::messages),
        concatenateLists(all, Samples::stalls),
        concatenateLists(all, Samples::waits),
        concatenateLists(all, Samples::leaderships),
        concatenateLists(all, Samples::incidents),
        concatenateLists(all, Samples::loops));
  }

  /** Reverses {@link #encodeCompressed}. */
  public static Samples decodeCompressed(byte[] bytes) {
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return Json.MAPPER.readValue(in, Samples.class);
    } catch (IOException e) {
      throw new IllegalArgumentException("the attribution samples are corrupt", e);
    }
  }

  public byte[] encodeCompressed() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(Json.MAPPER.writeValueAsBytes(this));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Returns the sample of a stall that was computed from the commits of several parts, if any. */
  public Samples confirmStall(String queueName, long startUs, long endUs) {
    int startMs = (int) (startUs / 1000);
    int endMs = (int) (endUs / 1000);
    if (endMs - startMs < TraceSampler.MIN_STALL_MS) {
      return EMPTY;
    }
    List<StallSample> confirmed =
        stalls.stream()
            .filter(stall -> !stall.confirmed && queueName.equals(stall.queue))
            .filter(stall -> stall.segment.computeOverlapMs(startMs, endMs) > 0)
            .max(Comparator.comparingInt(stall -> stall.segment.computeOverlapMs(startMs, endMs)))
            .map(
                stall ->
                    new StallSample(stall.queue, startMs, endMs - startMs, true, stall.segment))
            .stream()
            .toList();
    return new Samples(List.of(), confirmed, List.of(), List.of(), List.of(), List.of());
  }

  static boolean isClientStage(Wait.Stage stage) {
    return stage.getNumber() >= Wait.Stage.CLIENT_LOOP_VALUE;
  }

  private static <T> List<T> concatenateLists(
      List<Samples> all, Function<Samples, List<T>> component) {
    return all.stream().map(component).flatMap(List::stream).toList();
  }
}
