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
import java.util.Optional;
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
  private static final int SECTOR_BYTES = 512;
  private static final int HEADER_BYTES = 7;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;

  /** The types of a whole record, and of the first, a middle and the last fragment. */
  private static final int MIN_TYPE = 1;

  private static final int FIRST_FRAGMENT_TYPE = 2;
  private static final int MAX_TYPE = 4;

  /** A flush appends its files and then the log number, with one sync. */
  private static final int RECORDS_PER_FLUSH = 2;

  private final Path file;
  private long blockOffset;

  /**
   * The offset of a record with zeros in place of a sector, or -1. A power loss can leave any
   * sector of the last append unwritten, but no later flush.
   */
  private long tornOffset = -1;

  private int laterRecordCount;

  private ManifestVerifier(Path file) {
    this.file = file;
  }

  /**
   * Throws {@link CorruptionException} unless all records but a torn last one are intact. Returns
   * the file if RocksDB cannot skip that record itself.
   */
  static Optional<TornManifest> verifyManifest(Path directory) {
    Path currentFile = directory.resolve("CURRENT");
    try {
      String fileName = Files.readString(currentFile, ISO_8859_1);
      if (!CURRENT_PATTERN.matcher(fileName).matches()) {
        throw new CorruptionException(currentFile + " is damaged");
      }
      ManifestVerifier verifier = new ManifestVerifier(directory.resolve(fileName.strip()));
      verifier.verifyBlocks();
      return verifier.tornOffset < 0
          ? Optional.empty()
          : Optional.of(new TornManifest(verifier.file, verifier.tornOffset));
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
    while (tornOffset < 0 && offset + HEADER_BYTES <= block.limit()) {
      if (isIntact(block, offset) || isCutShort(block, offset)) {
        offset = getEndOffset(block, offset);
      } else if (hasZeroedSector(block, offset)) {
        tornOffset = blockOffset + offset;
      } else {
        throw createDamageException(blockOffset + offset);
      }
    }
    for (; tornOffset >= 0 && offset + HEADER_BYTES <= block.limit(); offset++) {
      if (block.get(offset + TYPE_OFFSET) <= FIRST_FRAGMENT_TYPE
          && isIntact(block, offset)
          && ++laterRecordCount >= RECORDS_PER_FLUSH) {
        throw createDamageException(tornOffset);
      }
    }
  }

  private static boolean isIntact(ByteBuffer block, int offset) {
    int endOffset = getEndOffset(block, offset);
    return hasValidHeader(block, offset)
        && endOffset <= block.limit()
        && matchesChecksum(block, offset, endOffset, endOffset);
  }

  /** A record that the end of the file cuts is incomplete, so it verifies at no length. */
  private static boolean isCutShort(ByteBuffer block, int offset) {
    return hasValidHeader(block, offset)
        && getEndOffset(block, offset) > block.limit()
        && !matchesChecksum(block, offset, offset + HEADER_BYTES, block.limit());
  }

  /** Returns whether one of the record's sectors has only zeros from the record's start on. */
  private static boolean hasZeroedSector(ByteBuffer block, int offset) {
    int endOffset = Math.min(getEndOffset(block, offset), block.limit());
    int startOffset = offset;
    while (startOffset < endOffset) {
      int sectorEndOffset = (startOffset / SECTOR_BYTES + 1) * SECTOR_BYTES;
      if (containsOnlyZeros(block, startOffset, Math.min(sectorEndOffset, block.limit()))) {
        return true;
      }
      startOffset = sectorEndOffset;
    }
    return false;
  }

  private static boolean hasValidHeader(ByteBuffer block, int offset) {
    int type = block.get(offset + TYPE_OFFSET);
    return type >= MIN_TYPE && type <= MAX_TYPE && getEndOffset(block, offset) <= BLOCK_BYTES;
  }

  private static int getEndOffset(ByteBuffer block, int offset) {
    return offset + HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET));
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

  private CorruptionException createDamageException(long offset) {
    return new CorruptionException(
        "the record at offset %d of %s is damaged".formatted(offset, file));
  }
}
