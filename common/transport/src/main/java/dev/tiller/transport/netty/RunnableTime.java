package dev.tiller.transport.netty;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The time that one thread has run or has waited for a core. On a saturated machine, its CPU time
 * alone stays far below the elapsed time. Owned by that thread.
 */
final class RunnableTime {
  /** Linux lists the nanoseconds on a core, those in a run queue, and the number of time slices. */
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private long runQueueNanos;

  long readNanos() {
    try {
      runQueueNanos = Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
    } catch (IOException ignored) {
      // Other systems lack the file, and a process can be out of file descriptors.
    }
    return THREADS.getCurrentThreadCpuTime() + runQueueNanos;
  }
}
