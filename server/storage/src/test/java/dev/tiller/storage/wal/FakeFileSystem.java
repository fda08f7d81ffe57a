package dev.tiller.storage.wal;

import dev.tiller.storage.file.BlockFile;
import dev.tiller.storage.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** In-memory files whose bytes a test can edit and whose operations it can intercept. */
final class FakeFileSystem implements FileSystem {
  enum Operation {
    READ,
    WRITE,
    EXTEND,
    SYNC,
    REPLACE
  }

  @FunctionalInterface
  interface Interceptor {
    void beforeOperation(Operation operation) throws IOException;
  }

  final Map<String, FakeFile> files = new TreeMap<>();
  Interceptor interceptor = operation -> {};
  boolean canAllocateSpace = true;

  void failOn(Operation failing) {
    failOn(failing, "injected " + failing + " failure");
  }

  void failOn(Operation failing, String message) {
    interceptor =
        operation -> {
          if (operation == failing) {
            throw new IOException(message);
          }
        };
  }

  void clearInterceptor() {
    interceptor = operation -> {};
  }

  /** Reverts each unsynced sector with one probability drawn from {@code random}. */
  void losePower(Random random, int sectorBytes) {
    double lossProbability = random.nextDouble();
    for (FakeFile file : files.values()) {
      for (int offset = 0; offset + sectorBytes <= file.durable.length; offset += sectorBytes) {
        if (random.nextDouble() < lossProbability) {
          System.arraycopy(file.durable, offset, file.content, offset, sectorBytes);
        }
      }
      file.content = Arrays.copyOf(file.content, file.durable.length);
      file.durable = file.content.clone();
    }
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public FakeFile openFile(String name) {
    FakeFile file = files.computeIfAbsent(name, unused -> new FakeFile());
    file.isOpen = true;
    file.isCached = false;
    return file;
  }

  @Override
  public FakeFile openCachedFile(String name) {
    FakeFile file = openFile(name);
    file.isCached = true;
    return file;
  }

  @Override
  public boolean allocateSpace(String name, long sizeBytes) throws IOException {
    if (canAllocateSpace) {
      interceptor.beforeOperation(Operation.EXTEND);
      files.get(name).content = new byte[(int) sizeBytes];
    }
    return canAllocateSpace;
  }

  long countOpenFiles() {
    return files.values().stream().filter(file -> file.isOpen).count();
  }

  @Override
  public void probeDisk(String name, long offset, int readCount) throws IOException {
    for (int count = 0; count < readCount; count++) {
      openFile(name).readFromDisk(allocateBuffer(1), offset);
    }
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    interceptor.beforeOperation(Operation.SYNC);
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    FakeFile file = files.get(name);
    if (file.unreadableOffset >= 0) {
      throw new IOException("Input/output error");
    }
    return file.content.clone();
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    interceptor.beforeOperation(Operation.REPLACE);
    FakeFile file = openFile(name);
    file.content = content.clone();
    file.durable = content.clone();
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocate(capacityBytes);
  }

  final class FakeFile implements BlockFile {
    byte[] content = new byte[0];
    long unreadableOffset = -1;
    boolean failsAllReads;
    boolean isOpen;
    boolean isCached;

    /** Reads from this offset on succeed without the disk. */
    long cachedOffset = Long.MAX_VALUE;

    private final BitSet droppedOffsets = new BitSet();
    private byte[] durable = new byte[0];

    @Override
    public void read(ByteBuffer destination, long offset) throws IOException {
      if (offset >= cachedOffset) {
        destination.put(content, (int) offset, destination.remaining());
      } else {
        readFromDisk(destination, offset);
      }
    }

    private void readFromDisk(ByteBuffer destination, long offset) throws IOException {
      interceptor.beforeOperation(Operation.READ);
      if (failsAllReads
          || (unreadableOffset >= offset && unreadableOffset < offset + destination.remaining())) {
        throw new IOException("Input/output error");
      }
      destination.put(content, (int) offset, destination.remaining());
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      int endOffset = (int) offset + source.remaining();
      interceptor.beforeOperation(endOffset > content.length ? Operation.EXTEND : Operation.WRITE);
      content = Arrays.copyOf(content, Math.max(content.length, endOffset));
      source.get(content, (int) offset, source.remaining());
      droppedOffsets.clear((int) offset, endOffset);
    }

    @Override
    public void sync() throws IOException {
      interceptor.beforeOperation(Operation.SYNC);
      byte[] previous = durable;
      durable = content.clone();
      droppedOffsets.stream().forEach(offset -> durable[offset] = previous[offset]);
    }

    /**
     * Marks the unsynced bytes as clean without writing them, as Linux does after a failed sync.
     */
    void dropDirtyBytes() {
      for (int offset = 0; offset < durable.length; offset++) {
        droppedOffsets.set(offset, content[offset] != durable[offset]);
      }
    }

    @Override
    public long getSizeBytes() {
      return content.length;
    }

    @Override
    public void close() {
      isOpen = false;
    }
  }
}
