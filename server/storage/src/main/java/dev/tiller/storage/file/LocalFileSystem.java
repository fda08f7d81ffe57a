package dev.tiller.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** An existing directory of the operating system's file system. */
public final class LocalFileSystem implements FileSystem {
  /** The alignment of memory, offsets and lengths under direct I/O. */
  public static final int DIRECT_IO_ALIGNMENT_BYTES = 4096;

  private final Path directory;
  private final Set<OpenOption> openOptions;

  /** With {@code directIo}, block files bypass the page cache ({@code O_DIRECT}). */
  public LocalFileSystem(Path directory, boolean directIo) {
    this.directory = directory;
    this.openOptions =
        directIo
            ? Set.of(CREATE, READ, WRITE, ExtendedOpenOption.DIRECT)
            : Set.of(CREATE, READ, WRITE);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public BlockFile openFile(String name) throws IOException {
    return new ChannelBlockFile(FileChannel.open(directory.resolve(name), openOptions));
  }

  @Override
  public BlockFile openCachedFile(String name) throws IOException {
    return new ChannelBlockFile(FileChannel.open(directory.resolve(name), CREATE, READ, WRITE));
  }

  @Override
  public boolean allocateSpace(String name, long sizeBytes) throws IOException {
    return SpaceAllocator.allocateSpace(directory.resolve(name), sizeBytes);
  }

  @Override
  public void probeDisk(String name, long offset, int readCount) throws IOException {
    Path path = directory.resolve(name);
    int blockBytes = Math.toIntExact(Files.getFileStore(path).getBlockSize());
    ByteBuffer block = ByteBuffer.allocateDirect(2 * blockBytes).alignedSlice(blockBytes);
    try (FileChannel channel = FileChannel.open(path, READ, ExtendedOpenOption.DIRECT)) {
      for (int count = 0; count < readCount; count++) {
        int readBytes = channel.read(block.slice(0, blockBytes), offset - offset % blockBytes);
        if (readBytes <= offset % blockBytes) {
          throw new EOFException("a read of " + name + " ended before offset " + offset);
        }
      }
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return Files.readAllBytes(directory.resolve(name));
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    Path temporary = directory.resolve(name + ".tmp");
    try (BlockFile file =
        new ChannelBlockFile(FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING))) {
      file.write(ByteBuffer.wrap(content), 0);
      file.sync();
    }
    Files.move(temporary, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    syncDirectory();
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocateDirect(capacityBytes + 2 * DIRECT_IO_ALIGNMENT_BYTES)
        .alignedSlice(DIRECT_IO_ALIGNMENT_BYTES)
        .slice(0, capacityBytes);
  }
}
