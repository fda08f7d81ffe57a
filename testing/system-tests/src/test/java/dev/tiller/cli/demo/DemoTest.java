package dev.tiller.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.LocalCluster;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class DemoTest {
  @Test
  void appliesEachEffectOnceWhenAWorkerProcessIsKilledBeforeItsCommit(LocalCluster cluster) {
    try (TillerClient client =
        TillerClient.builder(cluster.getBootstrap())
            .requestTimeout(Duration.ofMinutes(1))
            .build()) {
      Demo.Result result = new Demo(cluster, client, new PrintWriter(Writer.nullWriter())).run();

      assertThat(result.keys())
          .filteredOn(key -> key.key().equals("container-2"))
          .flatMap(Demo.KeyResult::orders)
          .containsExactly(2, 6, 10, 14, 18, 22, 26, 30, 34, 38, 42, 46);
      assertThat(result.keys())
          .filteredOn(key -> key.queue().equals(FreightPipeline.BILLING_QUEUE))
          .flatMap(Demo.KeyResult::orders)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.rangeClosed(1, Demo.ORDER_COUNT).boxed().toList());
      assertThat(result.duplicateSends()).isGreaterThanOrEqualTo(10);
      assertThat(result.passed()).isTrue();
    }
  }
}
