package dev.tiller.storage.file;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the functions of Linux's C library that Java 17 lacks. Thread-safe. */
public final class SystemCalls {
  private static final Logger LOG = LoggerFactory.getLogger(SystemCalls.class);
  private static final @Nullable NativeLibrary LIBRARY = loadLibrary();

  private SystemCalls() {}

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

  /** Returns whether the other methods may be called. */
  public static boolean isAvailable() {
    return LIBRARY != null;
  }

  /**
   * Calls a function that returns an int.
   *
   * @throws LastErrorException if the result is negative
   */
  public static int callFunction(String name, Object... arguments) {
    return (int)
        checkResult(Objects.requireNonNull(LIBRARY).getFunction(name).invokeInt(arguments));
  }

  /** Does the same for a function that returns a long or an address. */
  public static long callLongFunction(String name, Object... arguments) {
    return checkResult(Objects.requireNonNull(LIBRARY).getFunction(name).invokeLong(arguments));
  }

  /**
   * Ends the process at once, even without {@link #isAvailable}. {@link Runtime#halt} alone runs
   * RocksDB's static destructors, which wait for a flush that may hang.
   */
  public static void exitProcess(int status) {
    try {
      if (LIBRARY != null) {
        LIBRARY.getFunction("_exit").invokeVoid(new Object[] {status});
      }
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  /** A successful call may change {@code errno} too, so only its result shows a failure. */
  private static long checkResult(long result) {
    if (result < 0) {
      throw new LastErrorException(Native.getLastError());
    }
    return result;
  }
}
