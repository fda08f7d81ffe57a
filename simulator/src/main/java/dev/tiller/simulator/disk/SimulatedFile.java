package dev.tiller.simulator.disk;

import dev.tiller.storage.file.BlockFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file with separate visible and durable content. */
final class SimulatedFile implements BlockFile {
  private final SimulatedDisk disk;
  private byte[] content;
  private byte[] durableContent;

  SimulatedFile(SimulatedDisk disk, byte[] durableContent) {
    this.disk = disk;
    this.durableContent = durableContent.clone();
    content = durableContent.clone();
  }

  SimulatedFile copyDurableContent() {
    return new SimulatedFile(disk, durableContent);
  }

  byte[] copyContent() {
    return content.clone();
  }

  /** Keeps a random subset of the unsynced sectors, and returns whether that tore a write. */
  boolean losePower(RandomGenerator random) {
    byte[] result =
        Arrays.copyOf(
            durableContent, random.nextBoolean() ? content.length : durableContent.length);
    double keepProbability = random.nextInt(3) / 2.0;
    for (int offset = 0; offset < result.length; offset += SimulatedDisk.SECTOR_BYTES) {
      if (random.nextDouble() < keepProbability) {
        System.arraycopy(
            content,
            offset,
            result,
            offset,
            Math.min(SimulatedDisk.SECTOR_BYTES, result.length - offset));
      }
    }
    boolean torn = !Arrays.equals(result, content) && !Arrays.equals(result, durableContent);
    content = result;
    durableContent = result.clone();
    return torn;
  }

  void flipBit(RandomGenerator random) {
    if (durableContent.length > 0) {
      flipBit(random.nextInt(durableContent.length), random);
    }
  }

  void flipBit(int offset, RandomGenerator random) {
    byte mask = (byte) (1 << random.nextInt(Byte.SIZE));
    content[offset] ^= mask;
    durableContent[offset] ^= mask;
  }

  @Override
  public void read(ByteBuffer destination, long offset) throws EOFException {
    if (offset + destination.remaining() > content.length) {
      throw new EOFException("read beyond " + content.length + " bytes");
    }
    destination.put(content, (int) offset, destination.remaining());
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    int endOffset = (int) offset + source.remaining();
    if (endOffset > content.length) {
      disk.checkFreeSpace((long) endOffset - content.length);
      content = Arrays.copyOf(content, endOffset);
    }
    source.get(content, (int) offset, source.remaining());
  }

  @Override
  public void sync() throws IOException {
    disk.checkSync();
    durableContent = content.clone();
  }

  @Override
  public long getSizeBytes() {
    return content.length;
  }

  @Override
  public void close() {}
}
