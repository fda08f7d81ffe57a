package dev.tiller.junit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TillerExtension.class)
class TillerExtensionTest {
  @RepeatedTest(2)
  void givesEachTestAnEmptyWorkingBroker(TillerClient client) {
    client.getAdminClient().createQueue("queue", QueueOptions.DEFAULT).join();
    SendReceipt receipt =
        client.openProducer("producer").send(1, Message.of("queue", "key", new byte[] {7})).join();
    assertThat(receipt.duplicate()).isFalse();
    assertThat(
            client
                .getLowLevelClient()
                .receive("queue", ReceiveOptions.DEFAULT)
                .join()
                .get(0)
                .body())
        .containsExactly(7);
  }

  @Nested
  class WithClassScope {
    private static EmbeddedBroker classBroker;

    @BeforeAll
    static void keepBroker(EmbeddedBroker broker) {
      classBroker = broker;
    }

    @Test
    void sharesTheBroker(EmbeddedBroker broker) {
      assertThat(broker).isSameAs(classBroker);
    }
  }
}
