package dev.tiller.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Stores backups in a directory, which is created with the first file. */
public final class DirectoryLocation implements BackupLocation {
  /** A larger burst of dirty pages would delay the flushes of a log on the same disk. */
  private static final int MAX_UNSYNCED_BYTES = 8 << 20;

  private final Path root;

  public DirectoryLocation(Path root) {
    this.root = root.toAbsolutePath();
  }

  @Override
  public FileUpload createFile(String path) throws IOException {
    Path target = root.resolve(path);
    createDirectory(requireNonNull(target.getParent()));
    return new Upload(target);
  }

  @Override
  public InputStream openFile(String path) throws IOException {
    return Files.newInputStream(root.resolve(path));
  }

  @Override
  public List<String> listDirectories() throws IOException {
    if (Files.notExists(root)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(root)) {
      return entries
          // An entry whose type cannot be read may be the newest backup.
          .filter(entry -> !Files.isRegularFile(entry))
          .map(entry -> entry.getFileName().toString())
          .toList();
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private static final class Upload implements FileUpload {
    private final Path target;
    private final Path temporaryFile;
    private final FileChannel channel;
    private long unsyncedBytes;

    Upload(Path target) throws IOException {
      this.target = target;
      temporaryFile = target.resolveSibling(UUID.randomUUID() + ".tmp");
      channel = FileChannel.open(temporaryFile, CREATE_NEW, WRITE);
    }

    @Override
    public void write(byte[] bytes, int length) throws IOException {
      ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      unsyncedBytes += length;
      if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }

    @Override
    public void commit() throws IOException {
      channel.force(true);
      channel.close();
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(requireNonNull(target.getParent()));
    }

    @Override
    public void close() throws IOException {
      channel.close();
      Files.deleteIfExists(temporaryFile);
    }
  }
}
