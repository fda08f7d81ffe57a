package dev.tiller.verifier.chaos;

import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.verifier.fault.FaultInjector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A local broker, and whether the faults injected so far explain its exit or a quarantine of its
 * data. An unexplained one causes an {@link IllegalStateException}. Not thread-safe.
 */
final class ChaosBroker {
  private final LocalBroker broker;
  private final @Nullable FaultInjector injector;
  private boolean exitExpected;
  private boolean corrupted;
  private boolean corruptionExitsAllowed;

  /** Must be called before the first start of {@code broker}. */
  ChaosBroker(LocalBroker broker, Set<FaultKind> faults) {
    this.broker = broker;
    broker.disableCrashReports();
    injector =
        faults.stream().anyMatch(FaultKind::needsFaultInjector)
            ? FaultInjector.attach(broker)
            : null;
    if (injector != null && faults.contains(FaultKind.POWER_LOSS)) {
      injector.recordUnsyncedWrites();
    }
  }

  LocalBroker getLocalBroker() {
    return broker;
  }

  FaultInjector getInjector() {
    return Objects.requireNonNull(injector);
  }

  /** Returns whether the data may hold injected corruption that the broker has not found yet. */
  boolean isCorrupted() {
    return corrupted;
  }

  void setCorrupted(boolean corrupted) {
    this.corrupted = corrupted;
    corruptionExitsAllowed = corrupted;
  }

  /** Accepts exits whose cause is corruption, which a compaction can find, but no quarantine. */
  void allowCorruptionExits() {
    corruptionExitsAllowed = true;
  }

  void setExitExpected(boolean exitExpected) {
    this.exitExpected = exitExpected;
  }

  void kill() {
    requireNoUnexplainedExit();
    broker.getProcess().kill();
    exitExpected = true;
  }

  /** Returns the number of bytes that the killed broker loses. */
  long discardUnsyncedWrites(RandomGenerator random, double lossFraction) {
    return injector == null ? 0 : injector.discardUnsyncedWrites(random, lossFraction);
  }

  void restartIfExited() {
    if (!broker.isAlive()) {
      requireNoUnexplainedExit();
      exitExpected = false;
      broker.start();
    }
  }

  /** Deletes quarantined data, and returns whether there was any. */
  boolean deleteQuarantine() {
    if (Files.notExists(getQuarantine())) {
      return false;
    }
    if (!corrupted) {
      throw new IllegalStateException(
          this + " quarantined data that no fault had corrupted; see " + broker.getLogFile());
    }
    Directories.deleteRecursively(getQuarantine());
    setCorrupted(false);
    return true;
  }

  private void requireNoUnexplainedExit() {
    if (!broker.isAlive()
        && !exitExpected
        && !(corruptionExitsAllowed && broker.readLogTail().contains("CorruptionException"))) {
      throw new IllegalStateException(
          "%s exited without a fault. Its log ends with:%n%s"
              .formatted(this, broker.readLogTail()));
    }
  }

  private Path getQuarantine() {
    return broker.getDataDirectory().resolve("quarantine");
  }

  @Override
  public String toString() {
    return "broker-" + broker.getIndex();
  }
}
