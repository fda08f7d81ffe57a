package dev.tiller.storage.checkpoint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tiller.storage.CorruptionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Verifies the records of RocksDB's MANIFEST before RocksDB reads them. RocksDB loops forever on
 * one damaged type. It takes a damaged length for a torn write and skips zeroed records, and then
 * opens an older version of the store and deletes the newer files.
 *
 * <pre>
 * file   = block*                                          32 KiB each, except the last
 * block  = record* padding                                 the padding is shorter than a header
 * record = checksum:int32 length:int16 type:int8 payload   little-endian
 * </pre>
 */
final class ManifestVerifier {
  private static final Pattern CURRENT_PATTERN = Pattern.compile("MANIFEST-\\d+\n");
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;

  /** The types of a whole record, and of the first, a middle and the last fragment. */
  private static final int MIN_TYPE = 1;

  private static final int MAX_TYPE = 4;

  private final Path file;
  private long blockOffset;

  /** A power loss can leave zeros instead of the last records, but nothing after those. */
  private boolean hasReachedZeros;

  private ManifestVerifier(Path file) {
    this.file = file;
  }

  /** Throws {@link CorruptionException} unless all records but a torn last one are intact. */
  static void verifyManifest(Path directory) {
    Path currentFile = directory.resolve("CURRENT");
    try {
      String fileName = Files.readString(currentFile, ISO_8859_1);
      if (!CURRENT_PATTERN.matcher(fileName).matches()) {
        throw new CorruptionException(currentFile + " is damaged");
      }
      new ManifestVerifier(directory.resolve(fileName.strip())).verifyBlocks();
    } catch (NoSuchFileException e) {
      throw new CorruptionException(e.getFile() + " is missing");
    } catch (IOException e) {
      throw CorruptionException.wrapReadFailure("cannot read the MANIFEST of " + directory, e);
    }
  }

  private void verifyBlocks() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      for (byte[] block = input.readNBytes(BLOCK_BYTES);
          block.length > 0;
          block = input.readNBytes(BLOCK_BYTES)) {
        verifyBlock(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN));
        blockOffset += block.length;
      }
    }
  }

  private void verifyBlock(ByteBuffer block) {
    int offset = 0;
    while (offset + HEADER_BYTES <= block.limit()) {
      hasReachedZeros |= containsOnlyZeros(block, offset, offset + HEADER_BYTES);
      if (hasReachedZeros) {
        requireIntact(containsOnlyZeros(block, offset, block.limit()), offset);
        return;
      }
      int endOffset =
          offset + HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET));
      int type = block.get(offset + TYPE_OFFSET);
      requireIntact(type >= MIN_TYPE && type <= MAX_TYPE && endOffset <= BLOCK_BYTES, offset);
      if (endOffset <= block.limit()) {
        requireIntact(matchesChecksum(block, offset, endOffset, endOffset), offset);
      } else {
        // A torn record is incomplete, so it matches its checksum at no length.
        requireIntact(
            !matchesChecksum(block, offset, offset + HEADER_BYTES, block.limit()), offset);
      }
      offset = endOffset;
    }
  }

  /** Returns whether the record at {@code offset} verifies with any end in the inclusive range. */
  private static boolean matchesChecksum(
      ByteBuffer block, int offset, int minEndOffset, int maxEndOffset) {
    CRC32C crc = new CRC32C();
    crc.update(block.duplicate().limit(minEndOffset - 1).position(offset + TYPE_OFFSET));
    for (int index = minEndOffset - 1; index < maxEndOffset; index++) {
      crc.update(block.get(index));
      // RocksDB masks every checksum that it stores.
      if (Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8 == block.getInt(offset)) {
        return true;
      }
    }
    return false;
  }

  private static boolean containsOnlyZeros(ByteBuffer block, int startOffset, int endOffset) {
    int length = endOffset - startOffset;
    return block.slice(startOffset, length).equals(ByteBuffer.allocate(length));
  }

  private void requireIntact(boolean isIntact, int offset) {
    if (!isIntact) {
      throw new CorruptionException(
          "the record at offset %d of %s is damaged".formatted(blockOffset + offset, file));
    }
  }
}
