package dev.tiller.recovery;

import com.google.protobuf.ByteString;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.replication.recovery.StoppedBroker;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.replication.recovery.StoppedRows;
import dev.tiller.replication.store.Records;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.directory.DataDirectory;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A data directory that no broker can open until {@link #close}. */
final class StoppedDirectory implements BrokerData, AutoCloseable {
  private final Path path;
  private final DataDirectory directory;
  private @Nullable StoppedBroker broker;

  StoppedDirectory(Path path, MountTable mounts) throws IOException {
    checkJournalReplayed(path, mounts);
    this.path = path;
    directory = DataDirectory.openReadOnly(path);
  }

  /** Returns the distinct data directories that are in {@code paths} or directly inside one. */
  static List<Path> findDataDirectories(List<Path> paths) throws IOException {
    Map<Path, Path> directoriesByRealPath = new LinkedHashMap<>();
    for (Path path : paths) {
      if (!Files.isDirectory(path)) {
        throw new IllegalArgumentException(path + " is not a directory");
      }
      try (Stream<Path> entries =
          DataDirectory.hasStore(path) ? Stream.of(path) : Files.list(path)) {
        for (Path entry : entries.filter(DataDirectory::hasStore).sorted().toList()) {
          directoriesByRealPath.putIfAbsent(entry.toRealPath(), entry);
        }
      }
    }
    if (directoriesByRealPath.isEmpty()) {
      throw new IllegalArgumentException("found no data directory in " + paths);
    }
    return List.copyOf(directoriesByRealPath.values());
  }

  /** Returns the modification time of the store's newest file. */
  Instant readModificationTime() throws IOException {
    try (Stream<Path> files =
        Files.walk(DataDirectory.resolveStore(path), FileVisitOption.FOLLOW_LINKS)) {
      return Instant.ofEpochMilli(
          files
              .filter(Files::isRegularFile)
              .mapToLong(file -> file.toFile().lastModified())
              .max()
              .orElse(0));
    }
  }

  @Override
  public SavedMembership readMembership() {
    ByteString record = openBroker().getLocalRecord(RecordKeys.MEMBERSHIP_RECORD_NAME);
    return record == null
        ? SavedMembership.getDefaultInstance()
        : Records.parseRecord(SavedMembership.parser(), record);
  }

  @Override
  public List<StoppedReplica> listReplicas() {
    return openBroker().listReplicas();
  }

  @Override
  public OptionalLong findWalEnd() {
    return openBroker().findWalEnd();
  }

  @Override
  public Content readContent(int shardId) {
    StoppedRows rows = openBroker().readRows(shardId);
    return new Content(rows.getSplits(), rows.getLastMerge(), rows::scanTable);
  }

  @Override
  public void releaseResources() {
    if (broker != null) {
      broker.close();
      broker = null;
    }
  }

  @Override
  public void close() {
    releaseResources();
    directory.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }

  /**
   * Throws if the file system has not replayed its journal. After a crash, it then lacks synced
   * writes, and the log seems to end before them.
   */
  private static void checkJournalReplayed(Path path, MountTable mounts) throws IOException {
    try (Stream<Path> entries = Files.list(DataDirectory.resolveStore(path))) {
      // The log and the checkpoint store can be on different volumes.
      for (Path entry : entries.filter(Files::isDirectory).toList()) {
        String option = mounts.findNoReplayOption(entry.toRealPath()).orElse(null);
        if (option != null) {
          throw new IllegalArgumentException(
              ("%s is mounted without its journal (%s), which can hide saved messages;"
                      + " mount the disk, or a block-level copy of it, writable once and without that option")
                  .formatted(path, option));
        }
      }
    }
  }

  private StoppedBroker openBroker() {
    if (broker == null) {
      try {
        FileSystem walFiles = directory.openReadOnlyWalFileSystem();
        broker = new StoppedBroker(directory.openReadOnlyStore(), walFiles);
      } catch (StorageException | MalformedBufferException e) {
        throw new StorageException(
            "cannot read %s: %s; to recover without it, leave it out"
                .formatted(path, e.getMessage()),
            e);
      }
    }
    return broker;
  }
}
