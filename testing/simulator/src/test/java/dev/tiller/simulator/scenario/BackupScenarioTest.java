package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.shard.replica.CutSource;
import dev.tiller.simulator.cluster.MemoryBackupLocation;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.workload.BackupDuringDrain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backups of a running cluster, and what happens to them when brokers or the location fail. */
class BackupScenarioTest {
  private static final int KEY_COUNT = 8;
  private static final int MIB = 1 << 20;

  /** Sends the next letter to each key in turn, while workers process both queues. */
  private static final class Load {
    private final Map<String, String> sentBodies = new TreeMap<>();
    private final Map<String, Integer> savedCounts = new TreeMap<>();
    private final Pipeline.Application application;
    private final Producer producer;
    private int sendCount;

    Load(Pipeline pipeline) {
      application = pipeline.startApplication();
      producer = application.client().openProducer();
      application.client().newWorker(INPUT, OUTPUT).concurrency(4).start(Pipeline::stageEffects);
      sendMessage();
    }

    private void sendMessage() {
      String key = KEY + sendCount % KEY_COUNT;
      String body = Character.toString('a' + sendCount++ / KEY_COUNT % 26);
      sentBodies.merge(key, body, String::concat);
      producer
          .send(createMessage(key, body))
          .thenRun(() -> savedCounts.merge(key, 1, Integer::sum));
      application.thread().schedule(15, this::sendMessage);
    }
  }

  private record Backup(String backupId, Map<String, Integer> savedCounts) {}

  static Stream<Pipeline> createFourBrokers() {
    return Pipeline.createSizedPipelines(4, Map.of());
  }

  static Stream<Pipeline> createMergingClusters() {
    return Pipeline.createConfiguredPipelines(
        Map.of("control.planner.merge-delay-ms", "1000", "control.planner.shards-per-broker", "1"));
  }

  static Stream<Pipeline> createClustersBeforeUpgrade() {
    return Pipeline.createConfiguredPipelines(Map.of("control.initial-feature-level", "3"));
  }

  @ParameterizedTest
  @MethodSource("createFourBrokers")
  void backupsDuringSplitMoveAndFailoverRestoreToAgreeingStates(Pipeline source) {
    Load load = new Load(source);
    source.runForMs(1000);
    ClusterStatus.Shard output = source.findShard(OUTPUT);
    int otherBrokerId = 1 + 2 + 3 + 4 - output.replicaIds().stream().mapToInt(id -> id).sum();
    int inputShardId = source.findShard(INPUT).shardId();
    SimulatedBroker leader = source.listReplicas(INPUT).get(0);
    List<Runnable> events =
        List.of(
            () -> {},
            () -> source.getAdmin().moveReplica(output.shardId(), output.leaderId(), otherBrokerId),
            () -> source.getAdmin().splitShard(inputShardId),
            () -> leader.crashProcess(true));
    List<Backup> backups = new ArrayList<>();
    for (Runnable event : events) {
      Map<String, Integer> savedCounts = Map.copyOf(load.savedCounts);
      event.run();
      backups.add(
          new Backup(
              source.getCluster().awaitSuccess(source.getCluster()::createBackup).backupId(),
              savedCounts));
    }
    load.application.getProcess().kill();
    source.listBrokers().forEach(broker -> broker.crashProcess(false));

    for (Backup backup : backups) {
      Pipeline copy = source.startEmptyCopy(3);
      copy.awaitResult(copy.getCluster().restoreBackup(backup.backupId()));
      copy.drainQueue(INPUT);
      copy.drainQueue(OUTPUT);
      long stateLength = 0;
      for (String key : load.sentBodies.keySet()) {
        String state = copy.readState(INPUT, key);
        assertThat(load.sentBodies.get(key)).startsWith(state);
        assertThat(state.length()).isGreaterThanOrEqualTo(backup.savedCounts().get(key));
        assertThat(copy.readState(OUTPUT, key)).isEqualTo(state);
        stateLength += state.length();
      }
      assertThat(copy.getStats(INPUT).storedTotal()).isEqualTo(stateLength);
      assertThat(copy.getStats(OUTPUT).committedTotal()).isEqualTo(stateLength);
    }
  }

  /** Only the controller can tell the destination of the cut before it deletes its watermarks. */
  @ParameterizedTest
  @MethodSource("createMergingClusters")
  void outputThatAMergeDrainsDuringTheCutIsRestoredOnce(Pipeline source) {
    long destinationKey = source.findShard(OUTPUT).startKey();
    assertThat(source.findShard(INPUT).startKey()).isNotEqualTo(destinationKey);
    source.saveMessages(KEY, "a");
    BackupDuringDrain fault = new BackupDuringDrain(source.getCluster());
    assertThat(fault.startDrain()).isTrue();

    source.startApplication().client().newWorker(INPUT).start(Pipeline::stageEffects);
    source.awaitResult(
        fault.runBackup(source.getCluster()::createBackup, key -> key == destinationKey));

    restoreCopy(source).verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void catalogHasAQueueThatIsCreatedWhileTheCutIsDelayed(Pipeline source) {
    List<RequestBody> heldRequests = new ArrayList<>();
    source
        .getNetwork()
        .holdRequests(
            body ->
                ProtobufRequest.unwrapRequest(body).getLogCatalogVersion().getCutNumber() != 0
                    && heldRequests.add(body),
            5000);
    CompletableFuture<BackupProgress> backup = source.getCluster().createBackup();
    source.runUntil(() -> !heldRequests.isEmpty());

    source.awaitResult(source.getAdmin().createQueue("late", QueueOptions.DEFAULT));

    source.awaitResult(backup);
    Pipeline copy = restoreCopy(source);
    assertThat(copy.awaitErrorCode(copy.getAdmin().getQueue("late"))).isNull();
  }

  @ScenarioTest
  void otherReplicaUploadsTheShardOfCrashedBroker(Pipeline source) {
    Map<String, String> expectedStates = source.saveOnManyKeys(10);
    SimulatedBroker crashedBroker = listOtherBrokers(source).get(0);
    CompletableFuture<BackupProgress> backup = source.getCluster().createBackup();
    source.runUntil(() -> !getBackups(source).getFiles().isEmpty());

    crashedBroker.crashProcess(true);

    source.awaitResult(backup);
    restoreCopy(source).verifyEffects(expectedStates);
  }

  @ScenarioTest
  void failedUploadIsRepeatedOnEachReplicaBeforeTheBackupFails(Pipeline source) {
    Map<String, String> expectedStates = source.saveOnManyKeys(10);
    String pathPart = "/shard-" + source.findShard(INPUT).shardId() + "-";

    getBackups(source).failWrites(pathPart, 2);
    source.awaitResult(source.getCluster().createBackup());
    source.saveMessages(KEY + 0, "later");
    getBackups(source).failWrites(pathPart, 3);
    assertThatThrownBy(() -> source.awaitResult(source.getCluster().createBackup()))
        .hasMessageContainingAll("cannot upload shard", "simulated failure");
    getBackups(source).failWrites("/manifest", 1);
    assertThatThrownBy(() -> source.awaitResult(source.getCluster().createBackup()))
        .hasMessageContaining("simulated failure");

    source.runForMs(1000);
    assertThat(source.listBrokers()).noneMatch(BackupScenarioTest::hasSnapshots);
    restoreCopy(source).verifyEffects(expectedStates);
  }

  @ScenarioTest
  void fileThatTheCoordinatorCannotSeeFailsTheBackup(Pipeline source) {
    CompletableFuture<BackupProgress> backup = source.getCluster().createBackup();
    source.runUntil(() -> !getBackups(source).getFiles().isEmpty());

    getBackups(source).getFiles().clear();

    assertThatThrownBy(() -> source.awaitResult(backup)).hasMessageContaining("must share");
  }

  @ScenarioTest
  void brokersKeepTheRateLimitAndReportProgress(Pipeline source) {
    saveMebibytes(source, 6);
    List<BackupProgress> reports = new ArrayList<>();
    long startMs = source.getCluster().getScheduler().getNowMs();

    BackupProgress result =
        source.awaitResult(
            source.getAdmin().createBackup(SimulatedCluster.BACKUP_LOCATION, MIB, reports::add));

    assertThat(source.getCluster().getScheduler().getNowMs() - startMs).isBetween(5500L, 12_000L);
    assertThat(result.totalBytes()).isBetween(6L * MIB, 7L * MIB);
    assertThat(reports)
        .anyMatch(report -> report.copiedBytes() > MIB && report.copiedBytes() < 5 * MIB);
  }

  @ScenarioTest
  void brokerWithFullDiskReleasesItsSnapshotsToTheOthers(Pipeline source) {
    saveMebibytes(source, 6);
    // The third broker must hold every shard, but a replica that is being replaced misses the cut.
    source.createInspector().awaitEqualReplicas();
    CompletableFuture<BackupProgress> backup =
        source.getAdmin().createBackup(SimulatedCluster.BACKUP_LOCATION, MIB, progress -> {});
    source.runForMs(2000);
    List<SimulatedBroker> fullBrokers = source.listBrokers().subList(0, 2);

    fullBrokers.forEach(broker -> broker.getDisk().setFreeBytes(300));

    source.runForMs(2000);
    assertThat(backup).isNotDone();
    assertThat(fullBrokers).noneMatch(BackupScenarioTest::hasSnapshots);
    source.awaitResult(backup);
    assertThat(restoreCopy(source).getStats(INPUT).ready()).isEqualTo(6 * 16);
  }

  @ScenarioTest
  void backupFailsOnceNoBrokerHoldsASnapshot(Pipeline source) {
    saveMebibytes(source, 6);
    CompletableFuture<BackupProgress> backup =
        source.getAdmin().createBackup(SimulatedCluster.BACKUP_LOCATION, MIB, progress -> {});
    source.runForMs(2000);

    source.listBrokers().forEach(broker -> broker.getDisk().setFreeBytes(300));

    source.runForMs(40_000);
    assertThat(backup).isDone();
    assertThatThrownBy(backup::join).hasMessageContaining("snapshot");
    assertThat(source.listBrokers()).noneMatch(BackupScenarioTest::hasSnapshots);
  }

  @ScenarioTest
  void laterBackupCancelsTheRunningOne(Pipeline source) {
    saveMebibytes(source, 6);
    CompletableFuture<BackupProgress> first =
        source.getAdmin().createBackup(SimulatedCluster.BACKUP_LOCATION, MIB, progress -> {});
    source.runForMs(2000);

    BackupProgress second = source.awaitResult(source.getCluster().createBackup());

    assertThat(source.awaitErrorCode(first)).isEqualTo(ErrorCode.CONFLICT);
    source.runForMs(10_000);
    assertThat(getBackups(source).getFiles().keySet())
        .filteredOn(path -> path.endsWith("manifest"))
        .containsExactly(second.backupId() + "/manifest");
  }

  @ScenarioTest
  void snapshotsExpireAfterTheCoordinatorCrashes(Pipeline source) {
    List<SimulatedBroker> others = listOtherBrokers(source);
    CompletableFuture<BackupProgress> backup = source.getCluster().createBackup();
    source.runUntil(() -> others.stream().allMatch(BackupScenarioTest::hasSnapshots));

    source.listBrokers().stream()
        .filter(broker -> !others.contains(broker))
        .forEach(
            coordinator -> {
              coordinator.crashProcess(false);
              coordinator.startProcess();
            });

    assertThat(source.awaitErrorCode(backup)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    source.runForMs(CutSource.RETENTION_MS + 2000);
    assertThat(others).noneMatch(BackupScenarioTest::hasSnapshots);
  }

  @ScenarioTest
  void everyBrokerReportsTheAgeOfTheLastBackup(Pipeline source) {
    assertThat(listAges(source)).containsOnly(-1.0);

    source.awaitResult(source.getCluster().createBackup());
    source.runForMs(20_000);

    assertThat(listAges(source)).allMatch(age -> age > 20 && age < 30);
  }

  @ParameterizedTest
  @MethodSource("createClustersBeforeUpgrade")
  void backupNeedsTheFinalizedUpgrade(Pipeline source) {
    List<String> requestedTypes = new ArrayList<>();
    source
        .getNetwork()
        .setRequestListener(
            request -> requestedTypes.add(LateRequestScenarioTest.getTypeName(request.body())));

    assertThatThrownBy(() -> source.awaitResult(source.getCluster().createBackup()))
        .hasMessageContaining("tiller cluster upgrade");
    assertThat(requestedTypes).isNotEmpty().doesNotContain("create_backup");
  }

  private static void saveMebibytes(Pipeline pipeline, int count) {
    for (int index = 0; index < 16 * count; index++) {
      pipeline.saveMessage(createMessage(KEY, "a".repeat(MIB / 16)));
    }
  }

  private static List<Double> listAges(Pipeline pipeline) {
    return pipeline.listBrokers().stream()
        .map(broker -> broker.findBroker().getControlAgent().getBackupAgeSeconds())
        .toList();
  }

  /** Returns the brokers besides the controller's leader, which coordinates backups. */
  private static List<SimulatedBroker> listOtherBrokers(Pipeline pipeline) {
    List<SimulatedBroker> brokers = new ArrayList<>(pipeline.listBrokers());
    brokers.remove(
        pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(false)).controllerLeaderId() - 1);
    return brokers;
  }

  private static boolean hasSnapshots(SimulatedBroker broker) {
    CutSource cuts = broker.findBroker().getReplicaHost().getCutSource();
    return !cuts.listCuts(cuts.getLastCutNumber()).isEmpty();
  }

  private static MemoryBackupLocation getBackups(Pipeline pipeline) {
    return pipeline.getCluster().getBackups();
  }

  private static Pipeline restoreCopy(Pipeline source) {
    Pipeline copy = source.startEmptyCopy(3);
    copy.awaitResult(copy.getCluster().restoreBackup(""));
    return copy;
  }
}
