package dev.tiller.storage.checkpoint;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.FileTrees;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps copies of a store's damaged table files in which blocks are corrected, and reads the store
 * with them. The store's own files stay as they are, because other damage can match a checksum by
 * chance. Methods block. Not thread-safe.
 */
final class CorrectedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CorrectedFiles.class);

  /** Stores cut their blocks at different rows, so a reference includes the adjacent blocks. */
  private static final int REFERENCE_MARGIN_BYTES = 2 * RocksDbOptions.DATA_BLOCK_BYTES;

  private final Path storeDirectory;
  private final Path directory;
  private final Consumer<Path> storeLinker;
  private final Set<DamagedBlock> correctedBlocks = new HashSet<>();
  private final Map<DamagedBlock, Integer> failedReferenceHashes = new HashMap<>();
  private final Set<String> copiedNames = new HashSet<>();

  /**
   * {@code storeLinker} creates a directory with links to the files of the store's current state.
   */
  CorrectedFiles(Path storeDirectory, Consumer<Path> storeLinker) {
    this.storeDirectory = storeDirectory;
    this.directory = storeDirectory.resolve("corrected");
    this.storeLinker = storeLinker;
  }

  /** Returns the block that {@code damage} names, if any, with the bytes before and after it. */
  Optional<ByteString> readAroundDamage(CorruptionException damage) {
    DamagedBlock block = DamagedBlock.parseError(damage);
    if (block == null) {
      return Optional.empty();
    }
    long startOffset = Math.max(0, block.offset() - REFERENCE_MARGIN_BYTES);
    long endOffset = block.offset() + block.sizeBytes() + REFERENCE_MARGIN_BYTES;
    try {
      return Optional.of(
          ByteString.copyFrom(
              MoreFiles.asByteSource(storeDirectory.resolve(block.fileName()))
                  .slice(startOffset, endOffset - startOffset)
                  .read()));
    } catch (IOException e) {
      LOG.warn("Cannot read the bytes around {}", block, e);
      return Optional.empty();
    }
  }

  /** Repeats a {@code query} that has failed with {@code damage}, or throws what still fails it. */
  <T> T repeatQuery(
      Function<CheckpointReader, T> query, CorruptionException damage, List<ByteString> references)
      throws IOException {
    Set<DamagedBlock> visitedBlocks = new HashSet<>();
    CorruptionException lastDamage = damage;
    while (true) {
      DamagedBlock block = DamagedBlock.parseError(lastDamage);
      if (block == null || !visitedBlocks.add(block) || !correctBlockOnce(block, references)) {
        throw lastDamage;
      }
      try {
        return queryWithCopies(query);
      } catch (CorruptionException e) {
        lastDamage = e;
      }
    }
  }

  private <T> T queryWithCopies(Function<CheckpointReader, T> query) throws IOException {
    Path view = directory.resolve("view");
    FileTrees.deleteRecursively(view);
    storeLinker.accept(view);
    for (String name : copiedNames) {
      if (Files.deleteIfExists(view.resolve(name))) {
        Files.createLink(view.resolve(name), directory.resolve(name));
      }
    }
    try (ReadOnlyRocksDbStore reader = ReadOnlyRocksDbStore.open(view)) {
      return query.apply(reader);
    }
  }

  private boolean correctBlockOnce(DamagedBlock block, List<ByteString> references)
      throws IOException {
    int referenceHash = references.hashCode();
    if (!correctedBlocks.contains(block)
        && !Objects.equals(failedReferenceHashes.get(block), referenceHash)) {
      if (correctBlock(block, references)) {
        correctedBlocks.add(block);
        LOG.warn("Corrected a copy of {}", block);
      } else {
        failedReferenceHashes.put(block, referenceHash);
        LOG.warn("Cannot correct {} with {} references", block, references.size());
      }
    }
    return correctedBlocks.contains(block);
  }

  private boolean correctBlock(DamagedBlock block, List<ByteString> references) throws IOException {
    Path original = storeDirectory.resolve(block.fileName());
    byte[] content = new byte[block.sizeBytes() + Integer.BYTES];
    try (RandomAccessFile file = new RandomAccessFile(original.toFile(), "r")) {
      file.seek(block.offset());
      file.readFully(content);
    }
    if (!block.correctBit(content) && !block.correctValues(content, references)) {
      return false;
    }
    Path copy = Files.createDirectories(directory).resolve(block.fileName());
    if (!copiedNames.contains(block.fileName())) {
      Files.copy(original, copy, StandardCopyOption.REPLACE_EXISTING);
      copiedNames.add(block.fileName());
    }
    try (RandomAccessFile file = new RandomAccessFile(copy.toFile(), "rw")) {
      file.seek(block.offset());
      file.write(content);
    }
    return true;
  }
}
