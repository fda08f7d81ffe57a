package dev.tiller.storage.wal;

import dev.tiller.storage.file.LocalFileSystem;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Measures idle latency, throughput, CPU and replay speed.
 *
 * <p>Arguments: {@code DIRECTORY direct|buffered paced|unpaced MEGABYTES_PER_SECOND}.
 */
final class WalBenchmark {
  private static final int APPENDER_COUNT = 4;
  private static final int RECORD_BYTES = 25_000;
  private static final long RETAINED_BYTES = 512L << 20;
  private static final long PHASE_NANOS = 3_000_000_000L;

  private WalBenchmark() {}

  public static void main(String[] args) throws IOException {
    ExecutorService flushExecutor = Executors.newSingleThreadExecutor();
    ExecutorService pool = Executors.newCachedThreadPool();
    MeterRegistry registry = new SimpleMeterRegistry();
    WalEnvironment environment =
        new WalEnvironment(
            new LocalFileSystem(Files.createDirectory(Path.of(args[0])), args[1].equals("direct")),
            flushExecutor,
            pool,
            args[2].equals("paced") ? new IntervalFlushPacer() : FlushPacer.NONE,
            registry,
            Throwable::printStackTrace);
    double bytesPerNano = Double.parseDouble(args[3]) / 1000 / APPENDER_COUNT;
    try (WriteAheadLog log =
        WriteAheadLog.open(WalSettings.DEFAULTS, environment, (position, payload) -> {})) {
      measureIdleLatency(log);
      Counter flushes = registry.counter("tiller.wal.flushes");
      for (String phase : new String[] {"growing", "reusing"}) {
        long startPosition = log.getDurablePosition();
        long startCpuNanos = getCpuNanos();
        double startFlushCount = flushes.count();
        Stream.generate(
                () -> CompletableFuture.runAsync(() -> appendAtRate(log, bytesPerNano), pool))
            .limit(APPENDER_COUNT)
            .toList()
            .forEach(CompletableFuture::join);
        System.out.printf(
            "%s %.0f MB/s, %.2f cores, %.0f flushes/s; ",
            phase,
            1e3 * (log.getDurablePosition() - startPosition) / PHASE_NANOS,
            1.0 * (getCpuNanos() - startCpuNanos) / PHASE_NANOS,
            1e9 * (flushes.count() - startFlushCount) / PHASE_NANOS);
      }
    }
    LongAdder replayedBytes = new LongAdder();
    long startNanos = System.nanoTime();
    WriteAheadLog.open(
            WalSettings.DEFAULTS,
            environment,
            (position, payload) -> replayedBytes.add(payload.size()))
        .close();
    System.out.printf(
        "replay %.0f MB/s%n", 1e3 * replayedBytes.sum() / (System.nanoTime() - startNanos));
    flushExecutor.shutdown();
    pool.shutdown();
  }

  private static void measureIdleLatency(WriteAheadLog log) {
    Semaphore durable = new Semaphore(0);
    WalAppender appender = log.newAppender(Runnable::run, position -> durable.release());
    ByteBuffer payload = createPayload(2500);
    long[] latenciesMicros = new long[500];
    for (int i = 0; i < latenciesMicros.length; i++) {
      LockSupport.parkNanos(1_000_000);
      long startNanos = System.nanoTime();
      appender.append(ByteBuffer.allocate(0), payload.clear());
      durable.acquireUninterruptibly();
      latenciesMicros[i] = (System.nanoTime() - startNanos) / 1000;
    }
    Arrays.sort(latenciesMicros);
    System.out.printf("idle p50 %d us; ", latenciesMicros[latenciesMicros.length / 2]);
  }

  private static void appendAtRate(WriteAheadLog log, double bytesPerNano) {
    WalAppender appender =
        log.newAppender(Runnable::run, position -> log.release(position - RETAINED_BYTES));
    ByteBuffer payload = createPayload(RECORD_BYTES);
    long startNanos = System.nanoTime();
    long appendedBytes = 0;
    for (long elapsedNanos = 0;
        elapsedNanos < PHASE_NANOS;
        elapsedNanos = System.nanoTime() - startNanos) {
      if (appendedBytes < elapsedNanos * bytesPerNano && !log.isBackPressured()) {
        appender.append(ByteBuffer.allocate(0), payload.clear());
        appendedBytes += RECORD_BYTES;
      } else {
        LockSupport.parkNanos(500_000);
      }
    }
  }

  private static ByteBuffer createPayload(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new Random(1).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
