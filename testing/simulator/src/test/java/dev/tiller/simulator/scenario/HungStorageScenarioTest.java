package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Brokers whose checkpoint store or reads hang while their logs work. */
class HungStorageScenarioTest {
  private static final int HANG_MS = 100_000;

  static Stream<Pipeline> createClustersWithRareCheckpoints() {
    return Pipeline.createConfiguredPipelines(
        Map.of(
            "replication.checkpoints.interval-ms", "120000",
            "replication.checkpoints.wal-bytes", "10000000",
            "replication.scrub.interval-ms", "600000"));
  }

  @ScenarioTest
  void brokerWithAHungStoreIsReportedAndThenHalts(Pipeline pipeline) {
    verifyHalt(pipeline, SimulatedBroker::stallStore);
  }

  @ScenarioTest
  void brokerWithHungReadsIsReportedAndThenHalts(Pipeline pipeline) {
    verifyHalt(pipeline, SimulatedBroker::stallReads);
  }

  @ScenarioTest
  void noBrokerHaltsIfAllStoresHang(Pipeline pipeline) {
    pipeline.listBrokers().forEach(broker -> broker.stallStore(HANG_MS));

    verifyNoHalt(pipeline, pipeline.listBrokers());
  }

  @ParameterizedTest
  @MethodSource("createClustersWithRareCheckpoints")
  @SuppressWarnings("FutureReturnValueIgnored") // The write hangs.
  void noBrokerHaltsIfAllStoresHangBeforeTheOthersNextWrite(Pipeline pipeline) {
    pipeline.runForMs(10_000);
    pipeline.listBrokers().forEach(broker -> broker.stallStore(HANG_MS));
    SimulatedBroker first = pipeline.listBrokers().get(0);

    first.findBroker().getReplicaHost().getLocalRecords().putRecord("test", ByteString.EMPTY);
    pipeline.runForMs(50_000);

    assertThat(pipeline.listBrokers()).allMatch(broker -> broker.getHangHaltCount() == 0);
    assertThat(getHangMs(first)).isGreaterThan(40_000);
  }

  @ScenarioTest
  void brokerThatAQuorumNeedsDoesNotHalt(Pipeline pipeline) {
    SimulatedBroker stopped = pipeline.listBrokers().get(0);
    stopped.crashProcess(false);
    pipeline.listBrokers().get(1).stallStore(HANG_MS);

    verifyNoHalt(pipeline, pipeline.listBrokers().subList(1, Pipeline.BROKER_COUNT));
  }

  private static void verifyHalt(Pipeline pipeline, ObjLongConsumer<SimulatedBroker> fault) {
    SimulatedBroker broker = pipeline.listReplicas(INPUT).get(0);
    int brokerId = broker.findBroker().getControlAgent().getBrokerId();
    fault.accept(broker, HANG_MS);
    pipeline.saveMessages(KEY, "a");
    pipeline.runUntil(() -> getHangMs(broker) > 15_000);

    ClusterStatus status = pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true));
    assertThat(status.brokers())
        .filteredOn(report -> report.fault().contains("its disk has been stalled"))
        .extracting(ClusterStatus.Broker::brokerId)
        .containsExactly(brokerId);
    assertThat(status.shards()).noneMatch(shard -> shard.leaderId() == brokerId);
    assertThat(broker.getHangHaltCount()).isZero();

    pipeline.runForMs(20_000);
    assertThat(broker.getHangHaltCount()).isEqualTo(1);
    pipeline.saveMessages(KEY, "b");
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  private static void verifyNoHalt(Pipeline pipeline, List<SimulatedBroker> runningBrokers) {
    pipeline.saveMessages(KEY, "a");

    pipeline.runUntil(() -> runningBrokers.stream().anyMatch(broker -> getHangMs(broker) > 50_000));

    assertThat(runningBrokers).allMatch(broker -> broker.getHangHaltCount() == 0);
  }

  private static long getHangMs(SimulatedBroker broker) {
    return broker.findBroker().getReplicaHost().getReplicaManager().getStorageHangMs();
  }
}
