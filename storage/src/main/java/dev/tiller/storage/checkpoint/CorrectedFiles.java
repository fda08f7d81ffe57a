package dev.tiller.storage.checkpoint;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.DataDirectory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps copies of a store's damaged table files in which single flipped bits are corrected, and
 * reads the store with them. The store's own files stay as they are, because other damage can match
 * a checksum by chance. Methods block. Not thread-safe.
 */
final class CorrectedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CorrectedFiles.class);

  private final Path storeDirectory;
  private final Path directory;
  private final Consumer<Path> storeLinker;
  private final Map<DamagedBlock, Boolean> isCorrectedByBlock = new HashMap<>();
  private final Set<String> copiedNames = new HashSet<>();

  /**
   * {@code storeLinker} creates a directory with links to the files of the store's current state.
   */
  CorrectedFiles(Path storeDirectory, Consumer<Path> storeLinker) {
    this.storeDirectory = storeDirectory;
    this.directory = storeDirectory.resolve("corrected");
    this.storeLinker = storeLinker;
  }

  /** Repeats a {@code query} that has failed with {@code damage}, or throws what still fails it. */
  <T> T repeatQuery(Function<CheckpointReader, T> query, CorruptionException damage)
      throws IOException {
    Set<DamagedBlock> visitedBlocks = new HashSet<>();
    CorruptionException lastDamage = damage;
    while (true) {
      DamagedBlock block = DamagedBlock.parseError(lastDamage);
      if (block == null || !visitedBlocks.add(block) || !correctBlockOnce(block)) {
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
    DataDirectory.deleteRecursively(view);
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

  private boolean correctBlockOnce(DamagedBlock block) throws IOException {
    Boolean isCorrected = isCorrectedByBlock.get(block);
    if (isCorrected == null) {
      isCorrected = correctBlock(block);
      isCorrectedByBlock.put(block, isCorrected);
      LOG.warn("{} has {} one flipped bit", block, isCorrected ? "exactly" : "more than");
    }
    return isCorrected;
  }

  private boolean correctBlock(DamagedBlock block) throws IOException {
    Path original = storeDirectory.resolve(block.fileName());
    byte[] content = new byte[block.sizeBytes() + Integer.BYTES];
    try (RandomAccessFile file = new RandomAccessFile(original.toFile(), "r")) {
      file.seek(block.offset());
      file.readFully(content);
    }
    if (!block.correctBit(content)) {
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
