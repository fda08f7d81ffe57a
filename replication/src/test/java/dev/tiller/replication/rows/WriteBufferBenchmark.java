package dev.tiller.replication.rows;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.Frames;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Times applying the mutations of commits to a write buffer, or to a JDK map for comparison. The
 * argument is {@code arena}, {@code hash} or {@code tree}.
 */
public final class WriteBufferBenchmark {
  private static final int COMMITS_PER_ENTRY = 16;
  private static final int COMMITS_PER_CHECKPOINT = 400_000;
  private static final int LIVE_MESSAGE_COUNT = 2000;
  private static final ByteString BYTES = ByteString.copyFrom(new byte[4096]);

  private final Random random = new Random(1);
  private final MutationEncoder encoder = new MutationEncoder();
  private final long[] liveRouteKeys = new long[LIVE_MESSAGE_COUNT];
  private final BufferStack buffers = new BufferStack(new BufferMemory(1));
  private final Map<ByteString, ByteString> map;

  private WriteBufferBenchmark(String kind) {
    map =
        switch (kind) {
          case "hash" -> new HashMap<>();
          case "tree" -> new TreeMap<>(ByteString.unsignedLexicographicalComparator());
          default -> null;
        };
  }

  public static void main(String[] arguments) {
    WriteBufferBenchmark benchmark = new WriteBufferBenchmark(arguments[0]);
    for (int round = 0; round < 3; round++) {
      long startGcMs = getGcTimeMs();
      long applyNanos = 0;
      int checkpointCount = 5;
      for (int checkpoint = 0; checkpoint < checkpointCount; checkpoint++) {
        applyNanos += benchmark.fillBuffer();
      }
      long commitCount = (long) checkpointCount * COMMITS_PER_CHECKPOINT;
      System.out.printf(
          "%s: apply %d ns, GC pauses %d ns per commit%n",
          arguments[0],
          applyNanos / commitCount,
          (getGcTimeMs() - startGcMs) * 1_000_000 / commitCount);
    }
  }

  private long fillBuffer() {
    long applyNanos = 0;
    for (int commit = 1; commit <= COMMITS_PER_CHECKPOINT; commit++) {
      addCommit(commit % LIVE_MESSAGE_COUNT);
      if (commit % COMMITS_PER_ENTRY == 0) {
        ByteString payload = encoder.finishPayload(null);
        long startNanos = System.nanoTime();
        applyPayload(payload);
        applyNanos += System.nanoTime() - startNanos;
      }
    }
    buffers.releaseBuffer(buffers.freezeBuffer());
    if (map != null) {
      map.clear();
    }
    return applyNanos;
  }

  /** Finishes an old message, with a new state, and stores and leases a new one. */
  private void addCommit(int messageIndex) {
    long oldKey = liveRouteKeys[messageIndex];
    long newKey = random.nextLong() >>> 1;
    liveRouteKeys[messageIndex] = newKey;
    addMutation(MutationType.DELETE, 1, oldKey, 0);
    addMutation(MutationType.DELETE, 2, oldKey, 0);
    addMutation(MutationType.PUT, 3, oldKey, 64);
    addMutation(MutationType.INSERT, 1, newKey, 20);
    addMutation(MutationType.INSERT, 2, newKey, 1024 + random.nextInt(3072));
    addMutation(MutationType.PUT, 1, newKey, 40);
    addMutation(MutationType.PUT, 4, newKey % 100, 30);
  }

  private void addMutation(MutationType type, int table, long routeKey, int valueBytes) {
    RowKey key = new RowKey(table, routeKey, BYTES.substring(0, 12));
    encoder.addMutation(type, key, BYTES.substring(0, valueBytes));
  }

  private void applyPayload(ByteString payload) {
    MutationDecoder decoder = new MutationDecoder(payload);
    if (map == null) {
      buffers.applyMutations(decoder);
    }
    while (decoder.readMutation()) {
      ByteString key =
          ByteString.copyFrom(decoder.getArray(), decoder.getKeyOffset(), decoder.getKeyLength());
      if (decoder.getType() == MutationType.DELETE) {
        map.remove(key);
      } else {
        int offset = decoder.getValueOffset();
        map.put(
            key, Frames.copySlice(payload.substring(offset, offset + decoder.getValueLength())));
      }
    }
  }

  private static long getGcTimeMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
