package dev.tiller.simulator.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The visible and the durable bytes of a file. Pages of zeros take no memory, and a sync takes time
 * only for the pages written since the last.
 */
final class PagedContent {
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  private final List<byte[]> pages = new ArrayList<>();

  /** The durable version of each page that has been written since the last sync, by index. */
  private final Map<Integer, byte[]> overwrittenPages = new TreeMap<>();

  private int sizeBytes;
  private int durableSizeBytes;

  PagedContent(byte[] durableContent) {
    write(ByteBuffer.wrap(durableContent), 0);
    sync();
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  byte[] copyVisibleBytes() {
    byte[] copy = new byte[sizeBytes];
    read(ByteBuffer.wrap(copy), 0);
    return copy;
  }

  byte[] copyDurableBytes() {
    ByteBuffer copy = ByteBuffer.allocate(pages.size() * PAGE_BYTES);
    for (int index = 0; index < pages.size(); index++) {
      copy.put(overwrittenPages.getOrDefault(index, pages.get(index)));
    }
    return Arrays.copyOf(copy.array(), durableSizeBytes);
  }

  void read(ByteBuffer destination, int startOffset) {
    int offset = startOffset;
    while (destination.hasRemaining()) {
      int length = Math.min(destination.remaining(), PAGE_BYTES - offset % PAGE_BYTES);
      destination.put(pages.get(offset / PAGE_BYTES), offset % PAGE_BYTES, length);
      offset += length;
    }
  }

  /** Writes the remainder of {@code source}, and returns the size of the pages that it changed. */
  int write(ByteBuffer source, int startOffset) {
    int offset = startOffset;
    int changedBytes = 0;
    sizeBytes = Math.max(sizeBytes, offset + source.remaining());
    while (pages.size() * PAGE_BYTES < sizeBytes) {
      pages.add(ZERO_PAGE);
    }
    while (source.hasRemaining()) {
      int index = offset / PAGE_BYTES;
      int length = Math.min(source.remaining(), PAGE_BYTES - offset % PAGE_BYTES);
      ByteBuffer part = source.slice(source.position(), length);
      if (!part.equals(ByteBuffer.wrap(pages.get(index), offset % PAGE_BYTES, length))) {
        if (overwrittenPages.putIfAbsent(index, pages.get(index)) == null) {
          pages.set(index, pages.get(index).clone());
        }
        part.get(pages.get(index), offset % PAGE_BYTES, length);
        changedBytes += PAGE_BYTES;
      }
      source.position(source.position() + length);
      offset += length;
    }
    return changedBytes;
  }

  void sync() {
    overwrittenPages.clear();
    durableSizeBytes = sizeBytes;
  }
}
