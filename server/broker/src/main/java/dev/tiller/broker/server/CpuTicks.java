package dev.tiller.broker.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/**
 * Linux's running totals, in clock ticks, for the cores that this process may use.
 *
 * @param busy the time of all processes and of interrupts
 * @param stolen the time in which a hypervisor ran something else
 * @param own the time of this process
 */
record CpuTicks(long busy, long idle, long stolen, long own) {
  private static final String ALLOWED_CPUS_PREFIX = "Cpus_allowed_list:";

  /** Throws if the system has no such files. */
  static CpuTicks readTicks() throws IOException {
    return parseTicks(
        Files.readAllLines(Path.of("/proc/stat")),
        Files.readAllLines(Path.of("/proc/self/status")),
        Files.readString(Path.of("/proc/self/stat")));
  }

  /** See proc(5) for the formats. */
  static CpuTicks parseTicks(List<String> systemStat, List<String> status, String processStat) {
    BitSet allowedCpus = parseAllowedCpus(status);
    long busy = 0;
    long idle = 0;
    long stolen = 0;
    for (String line : systemStat) {
      if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
        continue;
      }
      // The fields are the name, user, nice, system, idle, iowait, irq, softirq and steal.
      String[] fields = line.split(" ", -1);
      if (allowedCpus.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
        busy += sumFields(fields, 1, 2, 3, 6, 7);
        idle += sumFields(fields, 4, 5);
        stolen += sumFields(fields, 8);
      }
    }
    // The command name, which may contain spaces, precedes the state, and later utime and stime.
    String[] fields = processStat.substring(processStat.lastIndexOf(") ") + 2).split(" ", -1);
    return new CpuTicks(busy, idle, stolen, sumFields(fields, 11, 12));
  }

  CpuTicks subtractTicks(CpuTicks earlier) {
    return new CpuTicks(
        busy - earlier.busy, idle - earlier.idle, stolen - earlier.stolen, own - earlier.own);
  }

  /** Returns the fraction of the time that the hypervisor and other processes took. */
  double getWithheldFraction() {
    return (double) (stolen + Math.max(0, busy - own)) / getTotal();
  }

  double getIdleFraction() {
    return (double) idle / getTotal();
  }

  private long getTotal() {
    return Math.max(1, busy + idle + stolen);
  }

  private static BitSet parseAllowedCpus(List<String> status) {
    BitSet cpus = new BitSet();
    for (String line : status) {
      if (line.startsWith(ALLOWED_CPUS_PREFIX)) {
        for (String range : line.substring(ALLOWED_CPUS_PREFIX.length()).strip().split(",", -1)) {
          String[] bounds = range.split("-", -1);
          cpus.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
      }
    }
    return cpus;
  }

  private static long sumFields(String[] fields, int... indexes) {
    long sum = 0;
    for (int index : indexes) {
      sum += Long.parseLong(fields[index]);
    }
    return sum;
  }
}
