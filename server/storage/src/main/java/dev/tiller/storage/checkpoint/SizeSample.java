package dev.tiller.storage.checkpoint;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2LongRBTreeMap;
import it.unimi.dsi.fastutil.objects.Object2LongSortedMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A random sample of a store's live rows, which estimates the size of any key range. A row is
 * sampled with probability {@code min(1, size / interval)} and then has the weight {@code max(size,
 * interval)}, so the sum of weights is unbiased for any mix of sizes. The interval grows with the
 * store, which keeps the sample's growth logarithmic. See {@code journal/shard-sizes.md}.
 *
 * <p>Each element is also a row of the store. The methods add the changes of those rows to {@code
 * updates}, which the caller writes atomically with the recorded operations. Thread-safe.
 */
final class SizeSample {
  /** The start of the elements' rows. A key continues with a row's key prefix and fingerprint. */
  static final ByteString START_KEY = ByteString.fromHex("ff00");

  static final ByteString END_KEY = ByteString.fromHex("ff01");

  /** Ranges are distinguished by this many leading bytes of their bounds. */
  private static final int KEY_PREFIX_BYTES = 14;

  private static final int FINGERPRINT_OFFSET = START_KEY.size() + KEY_PREFIX_BYTES;
  static final int MIN_INTERVAL_BYTES = 64 << 10;
  private static final long INTERVALS_PER_STORE = 32_768;

  private final Object2LongSortedMap<byte[]> weights =
      new Object2LongRBTreeMap<>(Arrays::compareUnsigned);
  private final LongSet fingerprints = new LongOpenHashSet();
  private final SplittableRandom random = new SplittableRandom(0);
  private long totalBytes;

  /** Adds an element that the store holds. */
  synchronized void loadElement(KeyValue row) {
    addElement(row.key().toByteArray(), Longs.fromByteArray(row.value().toByteArray()));
  }

  synchronized void recordBatch(CheckpointBatch batch, CheckpointBatch updates) {
    for (int index = 0; index < batch.getOperationCount(); index++) {
      if (batch.getType(index) == CheckpointBatch.Type.DELETE_RANGE) {
        recordRangeDeletion(batch.viewKey(index), batch.viewValue(index), updates);
      } else {
        int keyLength = batch.getKeyLength(index);
        boolean isPut = batch.getType(index) == CheckpointBatch.Type.PUT;
        long sizeBytes = isPut ? keyLength + batch.getValueWeight(index) : 0;
        recordRow(batch.getArray(index), batch.getKeyOffset(index), keyLength, sizeBytes, updates);
      }
    }
  }

  synchronized void recordPut(byte[] key, int valueBytes, CheckpointBatch updates) {
    recordRow(key, 0, key.length, (long) key.length + valueBytes, updates);
  }

  /** Records the new size of a row, which is 0 for a deleted one. */
  private void recordRow(
      byte[] array, int keyOffset, int keyLength, long sizeBytes, CheckpointBatch updates) {
    long fingerprint =
        Hashing.farmHashFingerprint64().hashBytes(array, keyOffset, keyLength).asLong();
    if (fingerprints.contains(fingerprint)) {
      removeElement(createElementKey(array, keyOffset, keyLength, fingerprint), updates);
    }
    long intervalBytes = Math.max(MIN_INTERVAL_BYTES, totalBytes / INTERVALS_PER_STORE);
    if (sizeBytes > 0 && random.nextDouble() * intervalBytes < sizeBytes) {
      byte[] elementKey = createElementKey(array, keyOffset, keyLength, fingerprint);
      long weight = Math.max(sizeBytes, intervalBytes);
      addElement(elementKey, weight);
      updates.put(ByteString.copyFrom(elementKey), ByteString.copyFrom(Longs.toByteArray(weight)));
    }
  }

  private void recordRangeDeletion(
      ByteString startKey, ByteString endKey, CheckpointBatch updates) {
    for (byte[] elementKey : List.copyOf(selectRange(startKey, endKey).keySet())) {
      removeElement(elementKey, updates);
    }
  }

  synchronized long estimateRangeBytes(ByteString startKey, ByteString endKey) {
    long sizeBytes = 0;
    for (long weight : selectRange(startKey, endKey).values()) {
      sizeBytes += weight;
    }
    return sizeBytes;
  }

  private Object2LongSortedMap<byte[]> selectRange(ByteString startKey, ByteString endKey) {
    return weights.subMap(createBound(startKey), createBound(endKey));
  }

  private void addElement(byte[] elementKey, long weight) {
    totalBytes += weight - weights.put(elementKey, weight);
    fingerprints.add(ByteBuffer.wrap(elementKey).getLong(FINGERPRINT_OFFSET));
  }

  private void removeElement(byte[] elementKey, CheckpointBatch updates) {
    totalBytes -= weights.removeLong(elementKey);
    fingerprints.remove(ByteBuffer.wrap(elementKey).getLong(FINGERPRINT_OFFSET));
    updates.delete(ByteString.copyFrom(elementKey));
  }

  private static byte[] createElementKey(
      byte[] array, int keyOffset, int keyLength, long fingerprint) {
    return ByteBuffer.allocate(FINGERPRINT_OFFSET + Long.BYTES)
        .put(START_KEY.toByteArray())
        .put(array, keyOffset, Math.min(keyLength, KEY_PREFIX_BYTES))
        .putLong(FINGERPRINT_OFFSET, fingerprint)
        .array();
  }

  private static byte[] createBound(ByteString key) {
    return createElementKey(key.toByteArray(), 0, key.size(), 0);
  }
}
