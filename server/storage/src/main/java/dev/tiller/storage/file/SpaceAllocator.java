package dev.tiller.storage.file;

import com.sun.jna.LastErrorException;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls Linux's {@code fallocate}, which Java 17 lacks. Thread-safe. */
final class SpaceAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceAllocator.class);
  private static final int O_WRONLY = 1;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private SpaceAllocator() {}

  /** Implements {@link FileSystem#allocateSpace}. */
  static boolean allocateSpace(Path path, long sizeBytes) throws IOException {
    if (!SystemCalls.isAvailable()) {
      return false;
    }
    try {
      int descriptor = SystemCalls.callFunction("open", path.toString(), O_WRONLY);
      try {
        SystemCalls.callFunction("fallocate", descriptor, 0, 0L, sizeBytes);
      } finally {
        SystemCalls.callFunction("close", descriptor);
      }
      return true;
    } catch (LastErrorException e) {
      if (e.getErrorCode() == ENOSPC || e.getErrorCode() == EDQUOT) {
        throw new IOException("No space left for " + sizeBytes + " bytes of " + path, e);
      }
      LOG.debug("Cannot allocate {} bytes of {} without writing them", sizeBytes, path, e);
      return false;
    }
  }
}
