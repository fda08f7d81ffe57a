package dev.tiller.storage.checkpoint;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A block of a table file that fails its XXH3 checksum, as RocksDB reports it.
 *
 * @param sizeBytes includes the byte for the compression type, but not the checksum that follows it
 * @param storedChecksum without the term that RocksDB adds for the file and the offset
 */
record DamagedBlock(String fileName, long offset, int sizeBytes, int storedChecksum) {
  /** The search takes quadratic time. A data block has about 4 KiB, or twice that at most. */
  private static final int MAX_SIZE_BYTES = 12 << 10;

  private static final Pattern ERROR_PATTERN =
      Pattern.compile(
          "block checksum mismatch: stored[^=]*= (\\d+), computed = \\d+, type = 4 +in (.+\\.sst) offset (\\d+) size (\\d+)");
  private static final int LAST_BYTE_MULTIPLIER = 0x6b9083d9;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** Returns the block that {@code damage} names, or null if there is none that can be searched. */
  static @Nullable DamagedBlock parseError(CorruptionException damage) {
    Matcher matcher = ERROR_PATTERN.matcher(String.valueOf(damage.getMessage()));
    if (!matcher.find() || Long.parseLong(matcher.group(4)) >= MAX_SIZE_BYTES) {
      return null;
    }
    return new DamagedBlock(
        Path.of(matcher.group(2)).getFileName().toString(),
        Long.parseLong(matcher.group(3)),
        Integer.parseInt(matcher.group(4)) + 1,
        Integer.parseUnsignedInt(matcher.group(1)));
  }

  /**
   * Inverts the one bit of {@code content}, the block and its checksum, with which the two match.
   * Returns false and changes nothing if there is none.
   */
  boolean correctBit(byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    int addedTerm = buffer.getInt(sizeBytes) - storedChecksum;
    for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
      byte mask = (byte) (1 << (bitIndex % Byte.SIZE));
      content[bitIndex / Byte.SIZE] ^= mask;
      if (computeChecksum(content) + addedTerm == buffer.getInt(sizeBytes)) {
        return true;
      }
      content[bitIndex / Byte.SIZE] ^= mask;
    }
    return false;
  }

  /**
   * Applies the combination of patches from {@code references} with which {@code content} matches
   * its checksum. Returns false and changes nothing if there is none.
   */
  boolean correctValues(byte[] content, List<ByteString> references) {
    return ValuePatch.findPatchSets(content, references).stream()
        .anyMatch(patches -> applyMatchingCombination(content, patches));
  }

  private boolean applyMatchingCombination(byte[] content, List<ValuePatch> patches) {
    for (int patchBits = 1; patchBits < 1 << patches.size(); patchBits++) {
      byte[] patched = content.clone();
      for (int index = 0; index < patches.size(); index++) {
        if ((patchBits & (1 << index)) != 0) {
          patches.get(index).bytes().copyTo(patched, patches.get(index).offset());
        }
      }
      if (computeChecksum(patched) == storedChecksum) {
        System.arraycopy(patched, 0, content, 0, sizeBytes);
        return true;
      }
    }
    return false;
  }

  private int computeChecksum(byte[] content) {
    int lastByte = Byte.toUnsignedInt(content[sizeBytes - 1]);
    return (int) HASHER.hashBytesToLong(content, 0, sizeBytes - 1)
        ^ (lastByte * LAST_BYTE_MULTIPLIER);
  }
}
