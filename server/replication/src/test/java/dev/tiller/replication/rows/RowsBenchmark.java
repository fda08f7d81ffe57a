package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RecentBatches;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.SplittableRandom;

/**
 * Times encoding, sealing and applying the mutations of commits on one replica. The argument is the
 * number of entries that may be held.
 */
public final class RowsBenchmark {
  private static final int COMMITS_PER_ENTRY = 16;
  private static final int COMMITS_PER_CHECKPOINT = 400_000;
  private static final int CHECKPOINTS_PER_ROUND = 3;
  private static final int LIVE_MESSAGE_COUNT = 8000;
  private static final byte[] BYTES = new byte[4096];

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] liveRouteKeys = new long[LIVE_MESSAGE_COUNT];
  private final RecentBatches batches = new RecentBatches(1);
  private final BufferMemory memory = new BufferMemory(1);
  private final BufferStack buffers = new BufferStack(memory);
  private final CommittedEntryBuffer held = new CommittedEntryBuffer(buffers, memory);
  private final int maxHeldCount;
  private long encodeNanos;
  private long sealNanos;
  private long applyNanos;

  private RowsBenchmark(int maxHeldCount) {
    this.maxHeldCount = maxHeldCount;
  }

  public static void main(String[] arguments) {
    for (int round = 0; round < 4; round++) {
      new RowsBenchmark(Integer.parseInt(arguments[0])).runRound();
    }
  }

  private void runRound() {
    int commitCount = CHECKPOINTS_PER_ROUND * COMMITS_PER_CHECKPOINT;
    for (int commit = 0; commit < commitCount; commit += COMMITS_PER_ENTRY) {
      commitEntry(commit % LIVE_MESSAGE_COUNT);
      if (commit % COMMITS_PER_CHECKPOINT == 0) {
        buffers.releaseBuffer(buffers.freezeBuffer());
      }
    }
    batches.clear();
    held.discardEntries();
    System.out.printf(
        "encode %d, seal %d, apply %d ns per commit%n",
        encodeNanos / commitCount, sealNanos / commitCount, applyNanos / commitCount);
  }

  private void commitEntry(int firstMessageIndex) {
    long index = batches.getOpenBatch();
    long startNanos = System.nanoTime();
    for (int offset = 0; offset < COMMITS_PER_ENTRY; offset++) {
      addCommit(firstMessageIndex + offset);
    }
    long encodedNanos = System.nanoTime();
    SharedBuffer payload = batches.sealBatch(null);
    long sealedNanos = System.nanoTime();
    held.addEntry(index, payload, index);
    held.releaseEntries(index - maxHeldCount, Long.MAX_VALUE, batches::releaseBatches);
    encodeNanos += encodedNanos - startNanos;
    sealNanos += sealedNanos - encodedNanos;
    applyNanos += System.nanoTime() - sealedNanos;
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
    BufferWriter writer = batches.beginRow(table, routeKey);
    writer.writeBytes(BYTES, 0, 12);
    if (type != MutationType.DELETE) {
      batches.beginValue();
      writer.writeBytes(BYTES, 0, valueBytes);
    }
    batches.endRow(type);
  }
}
