package dev.tiller.broker.server;

import com.sun.jna.LastErrorException;
import dev.tiller.storage.file.SystemCalls;
import dev.tiller.transport.EventLoop;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a broker's loops from waiting for a core, on Linux. A failure costs only latency. See
 * {@code journal/thread-scheduling.md}.
 */
final class ThreadScheduling {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduling.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

  /** Leaves a background thread a quarter of a loop's core, so that checkpoints cannot starve. */
  private static final int BACKGROUND_NICE_INCREMENT = 5;

  private static final int PRIO_PROCESS = 0;
  private static final int CURRENT_THREAD = 0;
  private static final int CPU_MASK_BYTES = 128;

  private ThreadScheduling() {}

  /**
   * Gives each loop one core, if this thread may run on exactly that many. A thread that a loop
   * starts afterwards inherits the loop's core.
   */
  static void pinLoops(List<EventLoop> loops) {
    BitSet cores = getAllowedCores();
    if (cores.cardinality() != loops.size()) {
      return;
    }
    int[] coreIds = cores.stream().toArray();
    for (int index = 0; index < coreIds.length; index++) {
      byte[] mask = new byte[CPU_MASK_BYTES];
      mask[coreIds[index] / Byte.SIZE] = (byte) (1 << (coreIds[index] % Byte.SIZE));
      loops
          .get(index)
          .execute(() -> tryCall("sched_setaffinity", CURRENT_THREAD, (long) mask.length, mask));
    }
  }

  /** Returns the cores of the calling thread, or none if they are unknown. */
  static BitSet getAllowedCores() {
    byte[] mask = new byte[CPU_MASK_BYTES];
    tryCall("sched_getaffinity", CURRENT_THREAD, (long) mask.length, mask);
    return BitSet.valueOf(mask);
  }

  /** Puts the running threads whose names start with {@code prefix} below the calling thread. */
  static void lowerPriority(String prefix) {
    if (!SystemCalls.isAvailable()) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
      int nice = readNice(Path.of("/proc/thread-self")) + BACKGROUND_NICE_INCREMENT;
      for (Path thread : threads) {
        if (readName(thread).startsWith(prefix)) {
          tryCall(
              "setpriority", PRIO_PROCESS, Integer.parseInt(thread.getFileName().toString()), nice);
        }
      }
    } catch (IOException exception) {
      LOG.debug("Cannot list the threads in {}", THREADS_DIRECTORY, exception);
    }
  }

  /** Reads field 19 of {@code stat}. The second field is a name in parentheses. */
  static int readNice(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }

  private static String readName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }

  private static void tryCall(String name, Object... arguments) {
    try {
      if (SystemCalls.isAvailable()) {
        SystemCalls.callFunction(name, arguments);
      }
    } catch (LastErrorException exception) {
      LOG.debug("The system call {} failed", name, exception);
    }
  }
}
