package dev.tiller.benchmarks.kafka;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Command-line options, each given as {@code --name value}. README.md describes them. */
final class Options {
  private final Map<String, String> values =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("rate", "2000"),
              Map.entry("duration", "15"),
              Map.entry("warmup", "35"),
              Map.entry("warmup-rate", "2000"),
              Map.entry("lag-ms", "0"),
              Map.entry("key-zipf", "0.8"),
              Map.entry("queues", "100"),
              Map.entry("partitions", "3"),
              Map.entry("workers", "1"),
              Map.entry("producers", "1"),
              Map.entry("commit-interval-ms", "0"),
              Map.entry("producer-linger-ms", "auto"),
              Map.entry("worker-linger-ms", "1000"),
              Map.entry("fsync", "on"),
              Map.entry("transaction-version", "1"),
              Map.entry("broker-cpus", "0-3:4-7:8-11"),
              Map.entry("client-cpus", "12-23"),
              Map.entry(
                  "broker-jvm-flags",
                  "-Xms3g -Xmx3g -XX:+UseParallelGC -XX:CompileThresholdScaling=0.2"),
              Map.entry("broker-config", ""),
              Map.entry("producer-config", ""),
              Map.entry("consumer-config", ""),
              Map.entry("kill-broker", "0"),
              Map.entry("max-disk-gb", "39")));

  Options(String[] arguments) {
    for (int index = 0; index < arguments.length; index += 2) {
      String name = arguments[index].replaceFirst("^--", "");
      if (!values.containsKey(name) || index + 1 == arguments.length) {
        throw new IllegalArgumentException(
            "unknown option or missing value: " + arguments[index] + "; defaults: " + values);
      }
      values.put(name, arguments[index + 1]);
    }
    if (!getString("fsync").matches("on|off")) {
      throw new IllegalArgumentException("--fsync must be on or off, got " + getString("fsync"));
    }
    if (getString("producer-linger-ms").equals("auto")) {
      values.put(
          "producer-linger-ms", getInt("queues") == 1 ? "2" : isFsyncEnabled() ? "50" : "10");
    }
    if (getInt("producers") < 1 || getInt("producers") > KeyState.MAX_PRODUCER_COUNT) {
      throw new IllegalArgumentException(
          "--producers must be between 1 and "
              + KeyState.MAX_PRODUCER_COUNT
              + ", got "
              + getInt("producers"));
    }
  }

  boolean isFsyncEnabled() {
    return getString("fsync").equals("on");
  }

  String getString(String name) {
    return Objects.requireNonNull(values.get(name), name);
  }

  int getInt(String name) {
    return Integer.parseInt(values.get(name));
  }

  double getDouble(String name) {
    return Double.parseDouble(values.get(name));
  }

  int[] getIntList(String name) {
    return Arrays.stream(getString(name).split(",", 0)).mapToInt(Integer::parseInt).toArray();
  }

  /** Parses a value of the form {@code key=value,key=value}. */
  Map<String, String> getMap(String name) {
    Map<String, String> entries = new HashMap<>();
    for (String entry : getString(name).split(",", 0)) {
      if (!entry.isEmpty()) {
        String[] parts = entry.split("=", 2);
        entries.put(parts[0], parts[1]);
      }
    }
    return entries;
  }

  Map<String, String> getAll() {
    return values;
  }
}
