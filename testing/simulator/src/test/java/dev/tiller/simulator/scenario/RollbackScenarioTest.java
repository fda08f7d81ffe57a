package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Message;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All disks are restored from copies that precede a lease. */
class RollbackScenarioTest {
  @Test
  void shardOfASingleBrokerStopsLikewise() {
    Pipeline pipeline = Pipeline.createSizedPipelines(1, Map.of()).findFirst().orElseThrow();
    AdminClient admin = pipeline.getAdmin();
    int higherQueueId =
        Math.max(
            pipeline.awaitResult(admin.getQueue(INPUT)).id(),
            pipeline.awaitResult(admin.getQueue(OUTPUT)).id());
    pipeline.awaitResult(
        admin.splitShard(
            pipeline.findShard(INPUT).shardId(), RouteKeys.getQueueStart(higherQueueId)));
    pipeline.runForMs(5000);

    shardStopsDurablyAndTheOthersContinue(pipeline);
  }

  @ScenarioTest
  void shardStopsDurablyAndTheOthersContinue(Pipeline pipeline) {
    int shardId = pipeline.findShard(INPUT).shardId();
    assertThat(pipeline.findShard(OUTPUT).shardId()).isNotEqualTo(shardId);
    pipeline.saveMessages(KEY, "a");
    pipeline.listBrokers().forEach(broker -> broker.getDisk().takeBackup());
    Pipeline.Application worker = pipeline.startApplication();
    List<String> bodies = new ArrayList<>();
    worker
        .client()
        .newWorker(INPUT)
        .startAsync(
            worker.createHandler(3000, message -> bodies.add(Pipeline.decodeBody(message))));
    pipeline.runUntil(() -> !bodies.isEmpty());

    pipeline.restoreDisks();
    pipeline.runUntil(() -> pipeline.findShard(INPUT).reason().contains("tiller cluster recover"));
    worker.getProcess().kill();
    pipeline.listBrokers().forEach(broker -> broker.crashProcess(true));
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(20_000);

    assertThat(pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true)).shards())
        .filteredOn(shard -> shard.reason().contains("tiller cluster recover"))
        .extracting(ClusterStatus.Shard::shardId)
        .containsExactly(shardId);
    assertThatThrownBy(() -> pipeline.saveMessages(KEY, "b"))
        .hasMessageContaining("tiller cluster recover");
    pipeline.saveMessage(Message.of(OUTPUT, KEY, "c".getBytes(UTF_8)));
    assertThat(pipeline.awaitErrorCode(pipeline.getAdmin().deleteQueue(OUTPUT))).isNull();
  }
}
