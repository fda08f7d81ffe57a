package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueOrder;
import dev.tiller.client.admin.RankedQueue;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.protocol.RouteKeys;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadLetterRankingScenarioTest {
  private final Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();

  /** Its rows lack the flag, as do those of a queue that got its dead letters under format 1. */
  @Test
  void queueThatAnotherNamesIsRanked() {
    pipeline.saveMessage(Message.of(OUTPUT, "k", new byte[0]));
    assertThat(rankQueues()).isEmpty();

    setDeadLetterQueue(OUTPUT);

    assertThat(rankQueues()).containsExactly(OUTPUT);
  }

  @Test
  void queueIsRankedAlthoughTheCountOfItsPartWithTheDeadLetterIsNegative() {
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(OUTPUT)).id();
    ByteString key = ByteString.copyFromUtf8("k");
    long routeKey = RouteKeys.ofKey(queueId, key);
    for (int index = 0; index < 50; index++) {
      pipeline.saveMessage(Message.of(OUTPUT, "k", new byte[0]));
    }
    // The other part gets a share of the count, but none of the messages.
    splitShard(routeKey + 1);
    pipeline.awaitResult(pipeline.getAdmin().getMessageAdmin().purgeQueue(OUTPUT, count -> {}));
    setDeadLetterQueue(OUTPUT);
    pipeline.saveMessages("k", "a");
    LowLevelClient requests = pipeline.startApplication().getRequests();
    // The lease of the only attempt expires.
    pipeline.awaitResult(
        requests.receive(INPUT, ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(10))));
    pipeline.runUntil(() -> pipeline.getStats(OUTPUT).ready() == 1);
    pipeline.awaitResult(pipeline.getAdmin().deleteQueue(INPUT));

    assertThat(rankQueues()).containsExactly(OUTPUT);
  }

  private void splitShard(long splitKey) {
    int shardId = pipeline.findShard(OUTPUT).shardId();
    pipeline.awaitResult(pipeline.getAdmin().splitShard(shardId, splitKey));
    pipeline.runForMs(Pipeline.LEASE_MS);
  }

  private void setDeadLetterQueue(String name) {
    pipeline.awaitResult(
        pipeline
            .getAdmin()
            .updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(1).withDeadLetterQueue(name)));
  }

  private List<String> rankQueues() {
    RankingQuery query = new RankingQuery(QueueOrder.DEAD_LETTERS, 9);
    return pipeline
        .awaitResult(pipeline.getAdmin().getMessageAdmin().rankQueues(query))
        .queues()
        .stream()
        .map(RankedQueue::name)
        .toList();
  }
}
