package dev.tiller.simulator.scenario;

import static dev.tiller.client.ErrorCode.OVERLOADED;
import static dev.tiller.client.ErrorCode.UNAVAILABLE;
import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.disk.SimulatedDisk;
import dev.tiller.simulator.scenario.Pipeline.Application;
import dev.tiller.storage.file.BlockFile;
import dev.tiller.storage.file.FileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

class DiskScenarioTest {
  private static final int NEARLY_FULL_FREE_BYTES = 1000;

  @ScenarioTest
  void confirmedWorkSurvivesAPowerLossBetweenTwoPauses(Pipeline pipeline) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    replicas.get(2).getProcess().pauseForMs(20_000);
    pipeline.runForMs(3000);
    pipeline.saveMessages(KEY, "abc");

    replicas.get(0).getProcess().pauseForMs(25_000);
    replicas.get(1).crashProcess(true);
    replicas.get(1).startProcess();
    pipeline.runForMs(30_000);

    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void confirmedWorkSurvivesAPowerLossOnEveryBrokerAtTheMomentOfTheReply(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    pipeline.drainQueue(INPUT);

    pipeline.awaitResult(
        pipeline
            .startApplication()
            .client()
            .openProducer()
            .send(createMessage(KEY, "c"))
            .thenRun(() -> pipeline.listBrokers().forEach(broker -> broker.crashProcess(true))));
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);

    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void corruptAndLaggingReplicasWaitForTheIntactOne(Pipeline pipeline) {
    verifyWaitForIntactReplica(pipeline, SimulatedDisk::flipBit);
  }

  @ScenarioTest
  void emptyAndLaggingReplicasWaitForTheIntactOne(Pipeline pipeline) {
    verifyWaitForIntactReplica(pipeline, SimulatedDisk::eraseData);
  }

  @ScenarioTest
  void rolledBackAndLaggingReplicasWaitForTheIntactOne(Pipeline pipeline) {
    verifyWaitForIntactReplica(pipeline, SimulatedDisk::restoreBackup);
  }

  @ScenarioTest
  void oldMessagesDoNotPinTheLog(Pipeline pipeline) throws IOException {
    int messageCount = 500;
    int bodyBytes = 900;
    pipeline.saveMessages(KEY, "a");
    pipeline.saveMessage(createMessage("delayed", "d").withDelay(Duration.ofDays(1)));
    pipeline.awaitResult(pipeline.getAdmin().createQueue("busy", QueueOptions.DEFAULT));
    TillerClient client = pipeline.startApplication().client();
    client.newWorker("busy").concurrency(8).start((message, transaction) -> {});
    Producer producer = client.openProducer();

    for (int index = 0; index < messageCount; index++) {
      pipeline.awaitResult(producer.send("busy", null, new byte[bodyBytes]));
    }
    // The log is kept for a few seconds for followers that lag.
    pipeline.runForMs(10_000);

    for (SimulatedBroker broker : pipeline.listBrokers()) {
      assertThat(sumFileBytes(broker.getDisk().getFileSystem()))
          .isLessThan((long) messageCount * bodyBytes / 3);
    }
    assertThat(pipeline.getStats(INPUT).delayed()).isEqualTo(1);
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  @ScenarioTest
  void nearlyFullDisksRefuseSendsButDrainThroughTransfersAfterARestart(Pipeline pipeline) {
    Map<String, String> expectedStates = pipeline.saveOnManyKeys(20);
    pipeline.listBrokers().forEach(broker -> broker.getDisk().setFreeBytes(NEARLY_FULL_FREE_BYTES));
    pipeline.runForMs(3000);
    Producer producer = pipeline.startApplication().client().openProducer();
    assertThat(pipeline.awaitErrorCode(producer.send(createMessage(KEY, "x"))))
        .isEqualTo(OVERLOADED);

    pipeline.listBrokers().forEach(broker -> broker.crashProcess(false));
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    pipeline.verifyEffects(expectedStates);

    pipeline
        .listBrokers()
        .forEach(broker -> broker.getDisk().setFreeBytes(SimulatedDisk.AMPLE_FREE_BYTES));
    pipeline.awaitResult(producer.send(createMessage(KEY, "a")));
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  private static void verifyWaitForIntactReplica(
      Pipeline pipeline, Consumer<SimulatedDisk> damage) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    SimulatedBroker intact = replicas.get(0);
    SimulatedBroker damaged = replicas.get(1);
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    pipeline.awaitResult(producer.send(createMessage(KEY, "a")));
    damaged.getDisk().takeBackup();
    replicas.get(2).getProcess().pauseForMs(5000);
    pipeline.blockPath(intact.getProcess(), replicas.get(2).getProcess(), 20_000);
    pipeline.awaitResult(producer.send(createMessage(KEY, "b")));

    intact.crashProcess(false);
    damaged.crashProcess(false);
    damage.accept(damaged.getDisk());
    damaged.startProcess();
    pipeline.runForMs(10_000);

    assertThat(pipeline.awaitErrorCode(application.getRequests().readState(INPUT, KEY)))
        .isEqualTo(UNAVAILABLE);
    intact.startProcess();
    pipeline.awaitResult(producer.send(createMessage(KEY, "c")));
    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  private static long sumFileBytes(FileSystem fileSystem) throws IOException {
    long totalBytes = 0;
    for (String name : fileSystem.listFiles()) {
      try (BlockFile file = fileSystem.openFile(name)) {
        totalBytes += file.getSizeBytes();
      }
    }
    return totalBytes;
  }
}
