package dev.tiller.cli.flood;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Measures how much other processes and the hypervisor slow a process down. Not thread-safe. */
final class CpuContention {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The totals of the process's threads, and the clock ticks of all cores. */
  private record Sample(long runNanos, long waitNanos, long busyTicks, long stolenTicks) {}

  private final File threadDirectory;
  private Sample lastSample;
  private long lastSampleNanos = System.nanoTime();
  private double slowdown = 1;

  CpuContention(long processId) {
    threadDirectory = new File("/proc/" + processId + "/task");
    lastSample = readSample();
  }

  /** Returns the recent ratio of runnable to running time, which is 1 on an idle machine. */
  double measureSlowdown() {
    if (System.nanoTime() - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      Sample sample = readSample();
      slowdown =
          computeRatio(
                  sample.runNanos - lastSample.runNanos, sample.waitNanos - lastSample.waitNanos)
              * computeRatio(
                  sample.busyTicks - lastSample.busyTicks,
                  sample.stolenTicks - lastSample.stolenTicks);
      lastSample = sample;
      lastSampleNanos = System.nanoTime();
    }
    return slowdown;
  }

  /** The totals fall when a thread ends. */
  private static double computeRatio(long runTime, long lostTime) {
    return runTime <= 0 || lostTime <= 0 ? 1 : 1 + (double) lostTime / runTime;
  }

  /** See proc(5) for the formats. */
  private Sample readSample() {
    long runNanos = 0;
    long waitNanos = 0;
    for (File thread : Objects.requireNonNullElse(threadDirectory.listFiles(), new File[0])) {
      Path statistics = thread.toPath().resolve("schedstat");
      runNanos += readField(statistics, 0);
      waitNanos += readField(statistics, 1);
    }
    Path cores = Path.of("/proc/stat");
    return new Sample(
        runNanos, waitNanos, readField(cores, 1) + readField(cores, 3), readField(cores, 8));
  }

  /** Returns 0 for a thread that has ended, or a system without the file. */
  private static long readField(Path file, int index) {
    try {
      return Long.parseLong(Files.readString(file).split("\\s+", index + 2)[index]);
    } catch (IOException exception) {
      return 0;
    }
  }
}
