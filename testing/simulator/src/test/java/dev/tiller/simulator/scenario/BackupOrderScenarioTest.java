package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.protocol.packed.ProtobufRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which backup is the newest, if the clocks were set back between two. */
class BackupOrderScenarioTest {
  private static final long CLOCK_ERROR_MS = 3_600_000;
  private static final long CLOCK_ERROR_DURATION_MS = 1_000_000;
  private static final long READ_TIME_MS = 200;

  static Stream<Pipeline> createClustersBeforeUpgrade() {
    return Pipeline.createConfiguredPipelines(Map.of("control.initial-feature-level", "4"));
  }

  @ScenarioTest
  void restoreLoadsTheLastBackupAndTheAgeIsItsOwn(Pipeline source) {
    createBackup(source);
    setClocksBack(source);
    String lastId = createBackup(source);
    source.runForMs(20_000);

    assertThat(listAges(source)).allMatch(age -> age > 20 && age < 60);
    Pipeline copy = source.startEmptyCopy(3);
    assertThat(copy.awaitResult(copy.getCluster().restoreBackup("")).backupId()).isEqualTo(lastId);
  }

  @ScenarioTest
  void backupInTheFutureDoesNotCountAsNew(Pipeline source) {
    createBackup(source);
    setClocksBack(source);
    source.runForMs(5000);

    assertThat(listAges(source)).allMatch(age -> age > 3500);
  }

  @ParameterizedTest
  @MethodSource("createClustersBeforeUpgrade")
  void restoreRefusesToChooseBetweenIdsOfThePreviousReleaseThatAreOutOfOrder(Pipeline source) {
    createBackup(source);
    Map<String, byte[]> files = source.getCluster().getBackups().getFiles();
    // That release does not consider the IDs in the location.
    Map<String, byte[]> firstFiles = new TreeMap<>(files);
    files.clear();
    setClocksBack(source);
    String lastId = createBackup(source);
    files.putAll(firstFiles);

    Pipeline copy = source.startEmptyCopy(3);

    assertThatThrownBy(() -> copy.awaitResult(copy.getCluster().restoreBackup("")))
        .hasMessageContaining(lastId + " was made after it");
    assertThat(copy.awaitResult(copy.getCluster().restoreBackup(lastId)).backupId())
        .isEqualTo(lastId);
  }

  @Test
  void restoreRefusesToChooseAmongTooManyIdsOfThePreviousReleaseInTheFuture() {
    Pipeline source = createClustersBeforeUpgrade().findFirst().orElseThrow();
    createManyBackupsUnderAFastClock(source);

    Pipeline copy = source.startEmptyCopy(3);
    setClocksBack(copy);

    assertThatThrownBy(() -> copy.awaitResult(copy.getCluster().restoreBackup("")))
        .hasMessageContaining("was made after it");
  }

  @Test
  void restoreNoticesManyIdsOutOfOrderAfterTheirTimeHasPassed() {
    Pipeline source = createClustersBeforeUpgrade().findFirst().orElseThrow();
    createManyBackupsUnderAFastClock(source);

    Pipeline copy = source.startEmptyCopy(3);
    slowDownReads(copy);
    copy.listBrokers()
        .forEach(
            broker -> broker.getProcess().shiftClocks(CLOCK_ERROR_MS, CLOCK_ERROR_DURATION_MS));

    assertThatThrownBy(() -> copy.awaitResult(copy.getCluster().restoreBackup("")))
        .hasMessageContaining("--backup-id");
  }

  @Test
  void restoreLoadsTheLastOfManyBackupsOfThePreviousRelease() {
    Pipeline source = createClustersBeforeUpgrade().findFirst().orElseThrow();
    createManyBackups(source);
    String lastId = createBackup(source);
    Pipeline copy = source.startEmptyCopy(3);
    List<Long> attemptTimesMs = new ArrayList<>();
    AtomicLong readTimeMs = slowDownReads(copy);
    copy.getNetwork()
        .addRequestListener(
            request -> {
              if (ProtobufRequest.unwrapRequest(request.body()).getAgent().hasRestoreCluster()) {
                attemptTimesMs.add(readTimeMs.getAndSet(0));
              }
            });

    assertThat(copy.awaitResult(copy.getCluster().restoreBackup("")).backupId()).isEqualTo(lastId);
    assertThat(attemptTimesMs).hasSizeGreaterThan(2).allMatch(timeMs -> timeMs < 10_000);
  }

  @Test
  void repeatedRestoreReportsTheFormedClusterAfterALongComparison() {
    Pipeline source = createClustersBeforeUpgrade().findFirst().orElseThrow();
    createManyBackups(source);
    Pipeline copy = source.startEmptyCopy(3);
    slowDownReads(copy);

    assertThat(copy.awaitResult(copy.getCluster().restoreBackup("")).alreadyFormed()).isFalse();
    // Until every shard has reported its start, a repetition takes part in forming the cluster.
    copy.runForMs(10_000);
    assertThat(copy.awaitResult(copy.getCluster().restoreBackup("")).alreadyFormed()).isTrue();
  }

  /** Ends with one more backup, whose ID is the lowest. */
  private static void createManyBackupsUnderAFastClock(Pipeline source) {
    createManyBackups(source);
    Map<String, byte[]> files = source.getCluster().getBackups().getFiles();
    Map<String, byte[]> earlierFiles = new TreeMap<>(files);
    files.clear();
    setClocksBack(source);
    createBackup(source);
    files.putAll(earlierFiles);
  }

  /** Advances the brokers' clocks at each read of a file. Returns the sum of these times. */
  private static AtomicLong slowDownReads(Pipeline pipeline) {
    AtomicLong totalMs = new AtomicLong();
    pipeline
        .getCluster()
        .getBackups()
        .setReadListener(
            () -> {
              totalMs.addAndGet(READ_TIME_MS);
              pipeline
                  .listBrokers()
                  .forEach(
                      broker ->
                          broker.getProcess().shiftClocks(READ_TIME_MS, CLOCK_ERROR_DURATION_MS));
            });
    return totalMs;
  }

  private static void createManyBackups(Pipeline source) {
    for (int index = 0; index < 70; index++) {
      createBackup(source);
    }
  }

  private static String createBackup(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getCluster().createBackup()).backupId();
  }

  private static void setClocksBack(Pipeline pipeline) {
    pipeline
        .listBrokers()
        .forEach(
            broker -> broker.getProcess().shiftClocks(-CLOCK_ERROR_MS, CLOCK_ERROR_DURATION_MS));
  }

  private static List<Double> listAges(Pipeline pipeline) {
    return pipeline.listBrokers().stream()
        .map(broker -> broker.findBroker().getControlAgent().getBackupAgeSeconds())
        .toList();
  }
}
