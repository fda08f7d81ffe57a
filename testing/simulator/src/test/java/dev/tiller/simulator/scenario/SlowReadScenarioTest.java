package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.client.LowLevelClient;
import dev.tiller.protocol.RouteKeys;
import java.util.ArrayList;
import java.util.List;

/** Reads take seconds but complete, so that no broker counts them as stalled. */
class SlowReadScenarioTest {
  private static final int READ_DELAY_MS = 2000;
  private static final int READ_INTERVAL_MS = 2000;

  private int readCount;

  @ScenarioTest
  void leadershipLeavesTheOnlyBrokerWithSlowReads(Pipeline pipeline) {
    pipeline.transferLeadership(RouteKeys.CONTROLLER_SHARD_ID, pipeline.listReplicas(INPUT).get(0));
    int slowId = pipeline.findShard(INPUT).leaderId();
    pipeline.listReplicas(INPUT).get(0).setReadDelayMs(READ_DELAY_MS);

    List<Integer> leaderIds = listLeadersDuringReads(pipeline, 20_000);

    assertThat(leaderIds).startsWith(slowId).hasSize(2);
  }

  @ScenarioTest
  void leadershipMovesAtMostOnceIfAllBrokersHaveSlowReads(Pipeline pipeline) {
    pipeline.transferLeadership(RouteKeys.CONTROLLER_SHARD_ID, pipeline.listReplicas(INPUT).get(0));
    pipeline.listBrokers().forEach(broker -> broker.setReadDelayMs(READ_DELAY_MS));

    assertThat(listLeadersDuringReads(pipeline, 150_000)).hasSizeBetween(1, 2);
  }

  /** Reads the states of new keys, and returns the successive leaders of their shard. */
  private List<Integer> listLeadersDuringReads(Pipeline pipeline, int durationMs) {
    LowLevelClient client = pipeline.startApplication().getRequests();
    List<Integer> leaderIds = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += READ_INTERVAL_MS) {
      int leaderId = pipeline.findShard(INPUT).leaderId();
      if (leaderId != 0 && (leaderIds.isEmpty() || Iterables.getLast(leaderIds) != leaderId)) {
        leaderIds.add(leaderId);
      }
      client.readState(INPUT, "key" + readCount++);
      pipeline.runForMs(READ_INTERVAL_MS);
    }
    return leaderIds;
  }
}
