package dev.tiller.storage.checkpoint;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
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

  /** Estimates distinguish ranges by this many leading bytes of their bounds. */
  private static final int KEY_PREFIX_BYTES = 14;

  /**
   * Deletions distinguish these further bytes, which complete the key of a list's chunk. An
   * element's value has them after its weight, as an integer.
   */
  private static final int KEY_SUFFIX_BYTES = 3;

  /** The suffix of an element of data format 4 or earlier, which stored none. */
  private static final int DEFAULT_SUFFIX = 0;

  private static final int FINGERPRINT_OFFSET = START_KEY.size() + KEY_PREFIX_BYTES;
  static final int MIN_INTERVAL_BYTES = 64 << 10;
  private static final long INTERVALS_PER_STORE = 32_768;

  private final Object2LongSortedMap<byte[]> weights =
      new Object2LongRBTreeMap<>(Arrays::compareUnsigned);
  private final Long2IntMap suffixesByFingerprint = new Long2IntOpenHashMap();
  private final SplittableRandom random = new SplittableRandom(0);
  private long totalBytes;

  /** Adds an element that the store holds. */
  synchronized void loadElement(KeyValue row) {
    ByteBuffer value = row.value().asReadOnlyByteBuffer();
    long weight = value.getLong();
    addElement(
        row.key().toByteArray(), weight, value.hasRemaining() ? value.getInt() : DEFAULT_SUFFIX);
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
    if (suffixesByFingerprint.containsKey(fingerprint)) {
      removeElement(createElementKey(array, keyOffset, keyLength, fingerprint), updates);
    }
    long intervalBytes = Math.max(MIN_INTERVAL_BYTES, totalBytes / INTERVALS_PER_STORE);
    if (sizeBytes > 0 && random.nextDouble() * intervalBytes < sizeBytes) {
      byte[] elementKey = createElementKey(array, keyOffset, keyLength, fingerprint);
      long weight = Math.max(sizeBytes, intervalBytes);
      int suffix = readSuffix(array, keyOffset, keyLength);
      addElement(elementKey, weight, suffix);
      byte[] value =
          ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(weight).putInt(suffix).array();
      updates.put(ByteString.copyFrom(elementKey), ByteString.copyFrom(value));
    }
  }

  private void recordRangeDeletion(
      ByteString startKey, ByteString endKey, CheckpointBatch updates) {
    byte[] startBound = createBound(startKey);
    int startSuffix = readSuffix(startKey.toByteArray(), 0, startKey.size());
    byte[] endBound = createBound(endKey);
    int endSuffix = readSuffix(endKey.toByteArray(), 0, endKey.size());
    if (endSuffix > 0) {
      // The elements with the end's own prefix can be on either side of it.
      Arrays.fill(endBound, FINGERPRINT_OFFSET, endBound.length, (byte) 0xff);
    }
    for (byte[] elementKey : List.copyOf(weights.subMap(startBound, endBound).keySet())) {
      if (compareElement(elementKey, startBound, startSuffix) >= 0
          && compareElement(elementKey, endBound, endSuffix) < 0) {
        removeElement(elementKey, updates);
      }
    }
  }

  private int compareElement(byte[] elementKey, byte[] bound, int boundSuffix) {
    int order =
        Arrays.compareUnsigned(elementKey, 0, FINGERPRINT_OFFSET, bound, 0, FINGERPRINT_OFFSET);
    return order != 0
        ? order
        : Integer.compare(suffixesByFingerprint.get(readFingerprint(elementKey)), boundSuffix);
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

  private void addElement(byte[] elementKey, long weight, int suffix) {
    totalBytes += weight - weights.put(elementKey, weight);
    suffixesByFingerprint.put(readFingerprint(elementKey), suffix);
  }

  private void removeElement(byte[] elementKey, CheckpointBatch updates) {
    totalBytes -= weights.removeLong(elementKey);
    suffixesByFingerprint.remove(readFingerprint(elementKey));
    updates.delete(ByteString.copyFrom(elementKey));
  }

  private static long readFingerprint(byte[] elementKey) {
    return ByteBuffer.wrap(elementKey).getLong(FINGERPRINT_OFFSET);
  }

  private static int readSuffix(byte[] array, int keyOffset, int keyLength) {
    int suffix = 0;
    for (int index = KEY_PREFIX_BYTES; index < KEY_PREFIX_BYTES + KEY_SUFFIX_BYTES; index++) {
      suffix =
          suffix << Byte.SIZE
              | (index < keyLength ? Byte.toUnsignedInt(array[keyOffset + index]) : 0);
    }
    return suffix;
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
