package dev.tiller.storage.file;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls Linux's {@code fallocate}, which Java 17 lacks. Thread-safe. */
final class SpaceAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceAllocator.class);
  private static final int O_WRONLY = 1;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;
  private static final @Nullable NativeLibrary LIBRARY = loadLibrary();

  private SpaceAllocator() {}

  private static @Nullable NativeLibrary loadLibrary() {
    if (!Platform.isLinux() || !Platform.is64Bit()) {
      return null;
    }
    // JNA would otherwise write to the home directory and start ldconfig.
    System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
    System.getProperties().putIfAbsent("jna.platform.library.path", "");
    try {
      return NativeLibrary.getProcess();
    } catch (LinkageError e) {
      LOG.warn("Cannot load JNA from java.io.tmpdir, so all WAL segments are zero-filled: " + e);
      return null;
    }
  }

  /** Implements {@link FileSystem#allocateSpace}. */
  static boolean allocateSpace(Path path, long sizeBytes) throws IOException {
    if (LIBRARY == null) {
      return false;
    }
    try {
      int descriptor = callFunction(LIBRARY, "open", path.toString(), O_WRONLY);
      try {
        callFunction(LIBRARY, "fallocate", descriptor, 0, 0L, sizeBytes);
      } finally {
        callFunction(LIBRARY, "close", descriptor);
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

  /** A successful call may change {@code errno} too, so only its result shows a failure. */
  private static int callFunction(NativeLibrary library, String name, Object... arguments) {
    Function function = library.getFunction(name);
    int result = function.invokeInt(arguments);
    if (result < 0) {
      throw new LastErrorException(Native.getLastError());
    }
    return result;
  }
}
