package dev.tiller.storage.file;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A {@link BlockFile} over a file channel. Interrupting a calling thread closes the file. */
final class ChannelBlockFile implements BlockFile {
  private final FileChannel channel;

  ChannelBlockFile(FileChannel channel) {
    this.channel = channel;
  }

  @Override
  public void read(ByteBuffer destination, long offset) throws IOException {
    long endOffset = offset + destination.remaining();
    while (destination.hasRemaining()) {
      if (channel.read(destination, endOffset - destination.remaining()) < 0) {
        throw new EOFException("file ends before offset " + endOffset);
      }
    }
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    long nextOffset = offset;
    while (source.hasRemaining()) {
      nextOffset += channel.write(source, nextOffset);
    }
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public long getSizeBytes() throws IOException {
    return channel.size();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
