package dev.tiller.storage.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.FileTrees;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.ReadOnlyRocksDbStore;
import dev.tiller.storage.checkpoint.RocksDbCheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.file.LocalFileSystem;
import dev.tiller.storage.file.ReadOnlyFileSystem;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A broker's data directory, locked against other processes while it is open.
 *
 * <p>The log and the checkpoint store are only meaningful together, so they share the subdirectory
 * {@code store}, which one rename creates or quarantines. Not thread-safe.
 */
public final class DataDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = 5;
  private static final int MIN_FORMAT_VERSION = 1;
  private static final String FORMAT_FILE = "format";
  private static final Pattern FORMAT_PATTERN = Pattern.compile("tiller (\\d{1,9}) \\w+\n");
  private static final String QUARANTINE_DIRECTORY = "quarantine";
  private static final String WAL_DIRECTORY = "wal";
  private static final String CHECKPOINT_DIRECTORY = "checkpoint";
  private static final Set<String> DIRECT_IO_FILE_SYSTEMS = Set.of("ext4", "xfs");

  private final Path root;
  private final Path store;
  private final @Nullable DirectoryLock lock;
  private boolean isPreparedForWrites;

  private DataDirectory(Path root, @Nullable DirectoryLock lock) {
    this.root = root;
    this.store = resolveStore(root);
    this.lock = lock;
  }

  /** Locks {@code root}, and initializes it if it holds no data. */
  public static DataDirectory open(Path root) {
    try {
      createDirectoryDurably(root.toAbsolutePath());
      DirectoryLock lock = DirectoryLock.acquireLock(root);
      try {
        DataDirectory directory = new DataDirectory(root, lock);
        directory.createStoreIfAbsent();
        directory.getStoreReplacement().completeInstallation();
        return directory;
      } catch (IOException | RuntimeException e) {
        lock.close();
        throw e;
      }
    } catch (IOException e) {
      throw new StorageException("cannot open data directory " + root, e);
    }
  }

  /** Returns whether a broker has initialized {@code root}. */
  public static boolean hasStore(Path root) {
    return Files.isDirectory(resolveStore(root));
  }

  /** Returns the subdirectory of {@code root} that has the log and the checkpoint store. */
  public static Path resolveStore(Path root) {
    return root.resolve("store");
  }

  /**
   * Locks {@code root} against brokers without changing any file. The caller may then use only
   * {@link #openReadOnlyStore} and {@link #openReadOnlyWalFileSystem}.
   */
  public static DataDirectory openReadOnly(Path root) {
    try {
      return new DataDirectory(root, DirectoryLock.acquireSharedLock(root));
    } catch (IOException e) {
      throw new StorageException(
          "cannot lock data directory %s: %s; stop its broker".formatted(root, e.getMessage()), e);
    }
  }

  /** Returns the log's directory, in which every change throws. */
  public FileSystem openReadOnlyWalFileSystem() {
    return new ReadOnlyFileSystem(resolveComponent(WAL_DIRECTORY));
  }

  /** Returns the log's directory, with direct I/O on file systems known to benefit from it. */
  public FileSystem openWalFileSystem() {
    Path directory = resolveComponent(WAL_DIRECTORY);
    try {
      FileStore volume = Files.getFileStore(directory);
      boolean directIo =
          DIRECT_IO_FILE_SYSTEMS.contains(volume.type())
              && volume.getBlockSize() <= LocalFileSystem.DIRECT_IO_ALIGNMENT_BYTES;
      return new LocalFileSystem(directory, directIo);
    } catch (IOException e) {
      throw new StorageException("cannot inspect the volume of " + directory, e);
    }
  }

  /** Returns the log's directory, without direct I/O. */
  public FileSystem openBufferedWalFileSystem() {
    return new LocalFileSystem(resolveComponent(WAL_DIRECTORY), false);
  }

  /** Verifies the format version and opens the checkpoint store, without changing any file. */
  public CheckpointSnapshot openReadOnlyStore() {
    readFormatVersion();
    return ReadOnlyRocksDbStore.open(requireExisting(getStoreReplacement().findCurrentDirectory()));
  }

  /**
   * Opens the checkpoint store, which the caller closes before this directory. It deletes the files
   * that the store does not list, and must precede the first write to the log.
   */
  public CheckpointStore openCheckpointStore(RocksDbSettings settings, MeterRegistry registry) {
    return BallastFile.runWithReleasedSpace(
        root.resolve("ballast"),
        () -> {
          prepareForWrites();
          return RocksDbCheckpointStore.open(
              resolveComponent(CHECKPOINT_DIRECTORY), settings, registry);
        });
  }

  /** Returns the total size of the directory's volume. */
  public long getVolumeBytes() {
    return root.toFile().getTotalSpace();
  }

  /** Returns the means to replace the checkpoint store. */
  public StoreReplacement getStoreReplacement() {
    return new StoreReplacement(store.resolve(CHECKPOINT_DIRECTORY));
  }

  /** Returns the number of quarantined stores. Callable from any thread. */
  public int countQuarantinedStores() {
    String[] names = root.toFile().list((parent, name) -> name.startsWith(QUARANTINE_DIRECTORY));
    return names == null ? 0 : names.length;
  }

  /**
   * Moves the closed log and checkpoint store to {@code quarantine}, or {@code quarantine-N} if
   * that exists, and creates empty ones. Only an operator deletes those: they may hold a shard's
   * last copy.
   */
  public void quarantine() {
    Path quarantine = root.resolve(QUARANTINE_DIRECTORY);
    for (int number = 2; Files.exists(quarantine); number++) {
      quarantine = root.resolve(QUARANTINE_DIRECTORY + "-" + number);
    }
    try {
      Files.move(store, quarantine, StandardCopyOption.ATOMIC_MOVE);
      createStoreIfAbsent();
    } catch (IOException e) {
      throw new StorageException("cannot move " + store + " to " + quarantine, e);
    }
  }

  @Override
  public void close() {
    try {
      if (lock != null) {
        lock.close();
      }
    } catch (IOException e) {
      throw new StorageException("cannot unlock data directory " + root, e);
    }
  }

  private void createStoreIfAbsent() throws IOException {
    if (Files.notExists(store)) {
      Path temporary = root.resolve("store.tmp");
      FileTrees.deleteRecursively(temporary);
      Files.createDirectories(temporary.resolve(WAL_DIRECTORY));
      RocksDbCheckpointStore.create(temporary.resolve(CHECKPOINT_DIRECTORY));
      writeFormatVersion(temporary);
      Files.move(temporary, store, StandardCopyOption.ATOMIC_MOVE);
    }
    new LocalFileSystem(root, false).syncDirectory();
  }

  private Path resolveComponent(String name) {
    return requireExisting(store.resolve(name));
  }

  /** Raises the format version, so that an earlier release refuses data that it would misread. */
  private void prepareForWrites() {
    if (readFormatVersion() < FORMAT_VERSION) {
      writeFormatVersion(store);
    }
    if (!isPreparedForWrites) {
      getStoreReplacement().deleteUnusedStores();
      isPreparedForWrites = true;
    }
  }

  private int readFormatVersion() {
    Path path = requireExisting(store.resolve(FORMAT_FILE));
    String line = readText(path);
    Matcher matcher = FORMAT_PATTERN.matcher(line);
    int version = matcher.matches() ? Integer.parseInt(matcher.group(1)) : FORMAT_VERSION;
    if (!line.equals(formatVersionLine(version))) {
      throw new CorruptionException(path + " is damaged");
    }
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new StorageException(
          "%s has format version %d; this release reads %d to %d"
              .formatted(root, version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    return version;
  }

  private static void writeFormatVersion(Path directory) {
    try {
      new LocalFileSystem(directory, false)
          .replaceFile(FORMAT_FILE, formatVersionLine(FORMAT_VERSION).getBytes(UTF_8));
    } catch (IOException e) {
      throw new StorageException("cannot write " + directory.resolve(FORMAT_FILE), e);
    }
  }

  /** The checksum distinguishes a damaged file from one written by another release. */
  static String formatVersionLine(int version) {
    String text = "tiller " + version;
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return text + " " + Long.toHexString(crc.getValue()) + "\n";
  }

  private static String readText(Path path) {
    try {
      return new String(Files.readAllBytes(path), UTF_8);
    } catch (IOException e) {
      throw CorruptionException.wrapReadFailure("cannot read " + path, e);
    }
  }

  private static Path requireExisting(Path path) {
    if (Files.notExists(path)) {
      throw new CorruptionException(path + " is missing");
    }
    return path;
  }

  private static void createDirectoryDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
      new LocalFileSystem(parent, false).syncDirectory();
    }
  }
}
