package dev.tiller.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class LoadVerificationTest {
  private static final int MESSAGE_COUNT = 5;

  /** A second client replaces the backlog with what a faulty broker would deliver. */
  @Test
  void reportsALossADuplicateAReorderingAndAWrongState(LocalCluster cluster) {
    LoadPlan plan =
        LoadPlan.create(
            new WorkloadBuilder("modified")
                .removeFirstStage()
                .setLoad(0, 0, 0.1)
                .setField("backlog_messages", MESSAGE_COUNT)
                .setField("queues.count", 1)
                .setField("keys.count", 1)
                .setField("producers.count", 1)
                .build());
    String queue = plan.formatQueueName(0, 0);
    try (LoadRun run = LoadRun.connect(plan, cluster.getBootstrap());
        TillerClient client = TillerClient.connect(cluster.getBootstrap());
        Producer producer = client.openProducer()) {
      run.createQueues();
      run.sendBacklog();
      List<Delivery> backlog =
          Stream.generate(() -> consumeWithWrongState(client.getLowLevelClient(), queue))
              .limit(MESSAGE_COUNT)
              .toList();
      for (int index : new int[] {1, 0, 2, 2, 4}) {
        producer.send(queue, backlog.get(index).key(), backlog.get(index).body()).join();
      }

      run.start(Instant.now());
      LoadResult result = run.finishAndVerify();

      assertThat(result.passed()).isFalse();
      assertThat(result.verdict()).extracting("lost", "duplicated", "reordered").containsOnly(1L);
      assertThat(result.verdict().stateMismatches()).isPositive();
    }
  }

  private static Delivery consumeWithWrongState(LowLevelClient client, String queue) {
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMinutes(1));
    Delivery delivery = client.receive(queue, options).join().get(0);
    client.commit(delivery.lease(), StateChange.set(new byte[] {1}), List.of()).join();
    return delivery;
  }
}
