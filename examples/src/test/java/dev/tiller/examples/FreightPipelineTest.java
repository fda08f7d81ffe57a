package dev.tiller.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerClient;
import dev.tiller.junit.TillerExtension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TillerExtension.class)
@Timeout(60)
class FreightPipelineTest {
  @Test
  void billsEachOrderOnceEvenIfRunTwice(TillerClient client) throws InterruptedException {
    assertThat(FreightPipeline.runPipeline(client).values())
        .containsExactly(25_000L, 25_000L, 25_000L);
    assertThat(FreightPipeline.runPipeline(client).values()).containsOnly(25_000L);
    assertThat(
            client
                .getAdminClient()
                .getMessageAdmin()
                .getQueueStats("freight.dispatch")
                .join()
                .storedTotal())
        .isEqualTo(300);
  }
}
