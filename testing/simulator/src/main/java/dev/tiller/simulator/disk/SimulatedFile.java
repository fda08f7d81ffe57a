package dev.tiller.simulator.disk;

import dev.tiller.simulator.runtime.Work;
import dev.tiller.storage.file.BlockFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file with separate visible and durable content. */
final class SimulatedFile implements BlockFile {
  private final SimulatedDisk disk;
  private PagedContent pages;

  SimulatedFile(SimulatedDisk disk, byte[] durableContent) {
    this.disk = disk;
    pages = new PagedContent(durableContent);
  }

  SimulatedFile copyDurableContent() {
    return new SimulatedFile(disk, pages.copyDurableBytes());
  }

  byte[] copyContent() {
    return pages.copyVisibleBytes();
  }

  /** Keeps a random subset of the unsynced sectors, and returns whether that tore a write. */
  boolean losePower(RandomGenerator random) {
    byte[] content = pages.copyVisibleBytes();
    byte[] durableContent = pages.copyDurableBytes();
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
    pages = new PagedContent(result);
    return torn;
  }

  void flipBit(RandomGenerator random) {
    int durableSizeBytes = pages.copyDurableBytes().length;
    if (durableSizeBytes > 0) {
      flipBit(random.nextInt(durableSizeBytes), random);
    }
  }

  void flipBit(int offset, RandomGenerator random) {
    byte mask = (byte) (1 << random.nextInt(Byte.SIZE));
    byte[] content = pages.copyVisibleBytes();
    byte[] durableContent = pages.copyDurableBytes();
    content[offset] ^= mask;
    durableContent[offset] ^= mask;
    pages = new PagedContent(durableContent);
    pages.write(ByteBuffer.wrap(content), 0);
  }

  @Override
  public void read(ByteBuffer destination, long offset) throws EOFException {
    if (offset + destination.remaining() > getSizeBytes()) {
      throw new EOFException("read beyond " + getSizeBytes() + " bytes");
    }
    pages.read(destination, (int) offset);
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    int endOffset = (int) offset + source.remaining();
    if (endOffset > getSizeBytes()) {
      disk.checkFreeSpace(endOffset - getSizeBytes());
    }
    disk.chargeWork(Work.DISK_BYTE, pages.write(source, (int) offset));
  }

  @Override
  public void sync() throws IOException {
    disk.checkSync();
    pages.sync();
  }

  @Override
  public long getSizeBytes() {
    return pages.getSizeBytes();
  }

  @Override
  public void close() {}
}
