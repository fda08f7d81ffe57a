package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;
import dev.tiller.storage.StorageException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;

/** A log with tiny sizes whose tasks run only when the test runs them. */
final class WalFixture {
  static final WalSettings SETTINGS = new WalSettings(32, 64, 256, 512, 2048, 4096, 4096);

  final Random random;
  final FakeFileSystem fileSystem = new FakeFileSystem();
  final MeterRegistry registry = new SimpleMeterRegistry();
  final Queue<Runnable> flushTasks = new ArrayDeque<>();
  final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  final List<StorageException> fatalErrors = new ArrayList<>();
  final List<Long> notifications = new ArrayList<>();
  final NavigableMap<Long, ByteString> appended = new TreeMap<>();
  WriteAheadLog log;
  WalAppender appender;

  private final WalSettings settings;

  WalFixture(long seed) {
    this(seed, SETTINGS);
  }

  WalFixture(long seed, WalSettings settings) {
    this.settings = settings;
    random = new Random(seed);
    reopenLog();
    runAllTasks();
  }

  /** Abandons the log as a killed process does, opens it again and returns the replayed records. */
  NavigableMap<Long, ByteString> reopenLog() {
    NavigableMap<Long, ByteString> replayed = new TreeMap<>();
    reopenLogWith(replayed::put);
    return replayed;
  }

  void reopenLogWith(RecordHandler handler) {
    flushTasks.clear();
    backgroundTasks.clear();
    WalEnvironment environment =
        new WalEnvironment(
            fileSystem,
            flushTasks::add,
            backgroundTasks::add,
            FlushPacer.NONE,
            registry,
            fatalErrors::add);
    log = WriteAheadLog.open(settings, environment, handler);
    appender = log.newAppender(Runnable::run, notifications::add);
  }

  long appendRecord(int payloadBytes) {
    byte[] bytes = new byte[payloadBytes];
    random.nextBytes(bytes);
    ByteString payload = ByteString.copyFrom(bytes);
    int headerBytes = random.nextInt(payloadBytes + 1);
    long position =
        appender.append(
            payload.substring(0, headerBytes).asReadOnlyByteBuffer(),
            payload.substring(headerBytes).asReadOnlyByteBuffer());
    appended.put(position, payload);
    return position;
  }

  long appendDurableRecord(int payloadBytes) {
    long position = appendRecord(payloadBytes);
    runAllTasks();
    return position;
  }

  void runAllTasks() {
    while (!flushTasks.isEmpty() || !backgroundTasks.isEmpty()) {
      runRandomTask();
    }
  }

  void runRandomTask() {
    Runnable task = (random.nextInt(3) == 0 ? backgroundTasks : flushTasks).poll();
    if (task != null) {
      task.run();
    }
  }

  Segment findSegment(long position) {
    return Manifest.decode(fileSystem.openFile(Manifest.FILE_NAME).content).findSegment(position);
  }

  void flipBit(long position, int bitIndex) {
    Segment segment = findSegment(position);
    byte[] content = fileSystem.openFile(segment.getFileName()).content;
    content[(int) (position - segment.startPosition())] ^= (byte) (1 << bitIndex);
  }
}
