package dev.tiller.broker.server;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The kernel's counts of a process's disk traffic. They omit tmpfs and hits in the page cache. */
record ProcessIo(Path path) {
  static final ProcessIo CURRENT = new ProcessIo(Path.of("/proc/self/io"));

  void registerMeters(MeterRegistry registry) {
    FunctionCounter.builder("tiller.disk.written.bytes", this, io -> io.readField("write_bytes"))
        .register(registry);
    FunctionCounter.builder("tiller.disk.read.bytes", this, io -> io.readField("read_bytes"))
        .register(registry);
  }

  /** Returns 0 if the operating system does not provide the field. */
  long readField(String name) {
    String prefix = name + ": ";
    try {
      return Files.readAllLines(path).stream()
          .filter(line -> line.startsWith(prefix))
          .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }
}
