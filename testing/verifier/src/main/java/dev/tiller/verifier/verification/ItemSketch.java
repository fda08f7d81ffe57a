package dev.tiller.verifier.verification;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of items with signed multiplicities, in fixed memory: an invertible Bloom lookup
 * table. Any number of items may pass through it. Those that do not cancel can be listed if they
 * are fewer than about two thirds of the cells; if they are more, the sketch is still not empty.
 * Sketches of equal size can be added. Not thread-safe.
 */
public final class ItemSketch {
  /** Each item is added to one cell in each of this many tables. */
  private static final int TABLE_COUNT = 3;

  /** A cell holds sums of the multiplicity, the item's three components and its hash. */
  private static final int CELL_LONGS = 5;

  private static final int ROW_BYTES = TABLE_COUNT * CELL_LONGS * Long.BYTES;

  /** Sums are taken modulo a prime, so that they can be divided by any multiplicity. */
  private static final long MODULUS = (1L << 61) - 1;

  private static final BigInteger BIG_MODULUS = BigInteger.valueOf(MODULUS);

  private final long[] sums;
  private final int tableCells;

  /** Creates an empty sketch of at most {@code sizeBytes}. */
  public ItemSketch(int sizeBytes) {
    if (sizeBytes < ROW_BYTES) {
      throw new IllegalArgumentException("sizeBytes " + sizeBytes + " is below " + ROW_BYTES);
    }
    tableCells = sizeBytes / ROW_BYTES;
    sums = new long[TABLE_COUNT * tableCells * CELL_LONGS];
  }

  @JsonCreator
  static ItemSketch fromBytes(byte[] bytes) {
    ItemSketch sketch = new ItemSketch(bytes.length);
    ByteBuffer.wrap(bytes).asLongBuffer().get(sketch.sums);
    return sketch;
  }

  @JsonValue
  byte[] toBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(sums.length * Long.BYTES);
    buffer.asLongBuffer().put(sums);
    return buffer.array();
  }

  void add(Item item) {
    update(item, false);
  }

  void remove(Item item) {
    update(item, true);
  }

  void addAll(ItemSketch other) {
    if (other.sums.length != sums.length) {
      throw new IllegalArgumentException(
          "sketches of " + sums.length + " and " + other.sums.length + " sums cannot be added");
    }
    for (int index = 0; index < sums.length; index++) {
      accumulate(index, other.sums[index], false);
    }
  }

  boolean isEmpty() {
    return Arrays.stream(sums).allMatch(sum -> sum == 0);
  }

  /** Removes every item that can be decoded and returns each with its multiplicity. */
  Map<Item, Long> extractItems() {
    Map<Item, Long> items = new LinkedHashMap<>();
    IntArrayList pendingOffsets =
        IntArrayList.toList(IntStream.range(0, TABLE_COUNT * tableCells).map(i -> i * CELL_LONGS));
    while (!pendingOffsets.isEmpty()) {
      int offset = pendingOffsets.popInt();
      long[] cell = Arrays.copyOfRange(sums, offset, offset + CELL_LONGS);
      Item item = decodeSingleItem(cell);
      if (item == null) {
        continue;
      }
      items.put(item, cell[0] > MODULUS / 2 ? cell[0] - MODULUS : cell[0]);
      for (int table = 0; table < TABLE_COUNT; table++) {
        int itemOffset = computeCellOffset(hashItem(item), table);
        for (int field = 0; field < CELL_LONGS; field++) {
          accumulate(itemOffset + field, cell[field], true);
        }
        pendingOffsets.add(itemOffset);
      }
    }
    return items;
  }

  /** Returns the item if {@code cell} holds copies of exactly one. */
  private static @Nullable Item decodeSingleItem(long[] cell) {
    if (cell[0] == 0) {
      return null;
    }
    BigInteger inverse = BigInteger.valueOf(cell[0]).modInverse(BIG_MODULUS);
    long[] fields =
        Arrays.stream(cell)
            .map(sum -> BigInteger.valueOf(sum).multiply(inverse).mod(BIG_MODULUS).longValue())
            .toArray();
    Item item = new Item(fields[1], fields[2], fields[3]);
    return hashItem(item) == fields[4] ? item : null;
  }

  private void update(Item item, boolean subtract) {
    long hash = hashItem(item);
    for (int table = 0; table < TABLE_COUNT; table++) {
      int offset = computeCellOffset(hash, table);
      accumulate(offset, 1, subtract);
      accumulate(offset + 1, item.address(), subtract);
      accumulate(offset + 2, item.number(), subtract);
      accumulate(offset + 3, item.checksum(), subtract);
      accumulate(offset + 4, hash, subtract);
    }
  }

  private void accumulate(int index, long value, boolean subtract) {
    long sum = sums[index] + (subtract ? -value : value - MODULUS);
    // The sign is unpredictable, so a mask is cheaper than a branch.
    sums[index] = sum + ((sum >> (Long.SIZE - 1)) & MODULUS);
  }

  private int computeCellOffset(long hash, int table) {
    long fraction = Hashing.hashPair(table, hash) >>> Integer.SIZE;
    int cell = (int) ((fraction * tableCells) >>> Integer.SIZE);
    return (table * tableCells + cell) * CELL_LONGS;
  }

  private static long hashItem(Item item) {
    return Hashing.hashPair(Hashing.hashPair(item.address(), item.number()), item.checksum()) >>> 4;
  }
}
