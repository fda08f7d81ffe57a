package dev.tiller.storage.file;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.List;

/** An existing directory that may be on a read-only volume. Every change throws. */
public final class ReadOnlyFileSystem implements FileSystem {
  private final Path directory;
  private final LocalFileSystem files;

  public ReadOnlyFileSystem(Path directory) {
    this.directory = directory;
    files = new LocalFileSystem(directory, false);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return files.listFiles();
  }

  @Override
  public BlockFile openFile(String name) throws IOException {
    return new ChannelBlockFile(FileChannel.open(directory.resolve(name), READ));
  }

  @Override
  public void deleteFile(String name) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void syncDirectory() {}

  @Override
  public byte[] readFile(String name) throws IOException {
    return files.readFile(name);
  }

  @Override
  public void replaceFile(String name, byte[] content) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocate(capacityBytes);
  }
}
