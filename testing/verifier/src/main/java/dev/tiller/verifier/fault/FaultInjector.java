package dev.tiller.verifier.fault;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Injects disk and network faults into one unmodified broker, without root, through a preloaded C
 * library. Changes apply at once and persist across restarts of the broker. Not thread-safe.
 */
public final class FaultInjector {
  /** The peer port that stands for all clients. */
  public static final int CLIENT_PORT = 0;

  // The layout of struct control in control.h.
  private static final int BROKER_PORT_OFFSET = 0;
  private static final int RECORD_UNSYNCED_WRITES_OFFSET = 8;
  private static final int MIN_SYNC_MICROS_OFFSET = 16;
  private static final int FAIL_SYNCS_OFFSET = 24;
  private static final int QUOTA_BYTES_OFFSET = 32;
  private static final int DROP_FLAGS_OFFSET = 40;
  private static final int PORT_COUNT = 65_536;
  private static final int DROP_INBOUND = 1;
  private static final int DROP_OUTBOUND = 2;

  private final Path dataDirectory;
  private final Path undoDirectory;
  private final ByteBuffer control;
  private final Map<String, String> environment;

  /** Prepares faults for a broker that the caller starts with {@link #getEnvironment}. */
  public FaultInjector(Path dataDirectory, int brokerPort) throws IOException {
    this.dataDirectory = Files.createDirectories(dataDirectory).toRealPath();
    Path sharedDirectory = this.dataDirectory.resolveSibling("faults");
    Path library = FaultLibrary.compileIfAbsent(sharedDirectory);
    Path brokerDirectory = sharedDirectory.resolve(dataDirectory.getFileName());
    Directories.deleteRecursively(brokerDirectory);
    undoDirectory = Files.createDirectories(brokerDirectory.resolve("undo"));
    Path controlFile = brokerDirectory.resolve("control");
    try (FileChannel channel = FileChannel.open(controlFile, CREATE_NEW, READ, WRITE)) {
      control = channel.map(FileChannel.MapMode.READ_WRITE, 0, DROP_FLAGS_OFFSET + PORT_COUNT);
    }
    control.order(ByteOrder.nativeOrder()).putLong(BROKER_PORT_OFFSET, brokerPort);
    environment =
        Map.of(
            "LD_PRELOAD", library.toString(),
            "FAULT_CONTROL_FILE", controlFile.toString(),
            "FAULT_DATA_DIRECTORY", this.dataDirectory.toString(),
            "FAULT_UNDO_DIRECTORY", undoDirectory.toString());
  }

  /** Returns whether this machine can compile and preload the library. */
  public static boolean isSupported() {
    return System.getProperty("os.name").equals("Linux")
        && Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":"))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "cc")));
  }

  /** Preloads the library into {@code broker} from its next start. */
  public static FaultInjector attach(LocalBroker broker) {
    if (!isSupported()) {
      throw new IllegalStateException(
          "disk and network faults need Linux and a C compiler named cc on the PATH");
    }
    try {
      FaultInjector injector = new FaultInjector(broker.getDataDirectory(), broker.getPort());
      broker.putEnvironment(injector.getEnvironment());
      return injector;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  public Map<String, String> getEnvironment() {
    return environment;
  }

  /** Makes every sync of a data file last at least {@code duration}. */
  public void setMinSyncDuration(Duration duration) {
    control.putLong(MIN_SYNC_MICROS_OFFSET, TimeUnit.MICROSECONDS.convert(duration));
  }

  /** Sets whether every sync of a data file fails with {@code EIO}. */
  public void setSyncsFailing(boolean failing) {
    control.putLong(FAIL_SYNCS_OFFSET, failing ? 1 : 0);
  }

  /**
   * Makes the data directory behave as a volume of {@code quotaBytes}: it reports its free space
   * accordingly and growth beyond it fails with {@code ENOSPC}. Zero removes the quota.
   */
  public void setQuotaBytes(long quotaBytes) {
    control.putLong(QUOTA_BYTES_OFFSET, quotaBytes);
  }

  /** Silently discards traffic with the broker at {@code peerPort}, or {@link #CLIENT_PORT}. */
  public void dropTraffic(int peerPort, boolean inbound, boolean outbound) {
    int flags = (inbound ? DROP_INBOUND : 0) | (outbound ? DROP_OUTBOUND : 0);
    control.put(DROP_FLAGS_OFFSET + peerPort, (byte) flags);
  }

  /** Silently discards all traffic with brokers and clients. */
  public void dropAllTraffic() {
    for (int port = 0; port < PORT_COUNT; port++) {
      dropTraffic(port, true, true);
    }
  }

  /** Stops discarding traffic. Connections that lost bytes are reset at their next use. */
  public void restoreTraffic() {
    control.put(DROP_FLAGS_OFFSET, new byte[PORT_COUNT]);
  }

  /** Starts the undo logging that {@link #discardUnsyncedWrites} needs, which slows writes. */
  public void recordUnsyncedWrites() {
    control.putLong(RECORD_UNSYNCED_WRITES_OFFSET, 1);
  }

  /**
   * Simulates a power loss after the broker was killed.
   *
   * @param lossFraction the fraction of the unsynced data to discard; below 1, writes are torn
   * @return the number of bytes discarded
   */
  public long discardUnsyncedWrites(RandomGenerator random, double lossFraction) {
    try {
      long discardedBytes =
          new UndoLogs(random, lossFraction).revertFiles(dataDirectory, undoDirectory);
      Directories.deleteRecursively(undoDirectory);
      Files.createDirectory(undoDirectory);
      return discardedBytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
