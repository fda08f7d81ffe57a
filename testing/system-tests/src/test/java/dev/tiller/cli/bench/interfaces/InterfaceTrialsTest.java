package dev.tiller.cli.bench.interfaces;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.cli.security.SecuredCluster;
import dev.tiller.cli.security.UsesSecuredCluster;
import dev.tiller.client.admin.QueueStats;
import java.time.Duration;
import org.junit.jupiter.api.Test;

@UsesSecuredCluster
class InterfaceTrialsTest {
  @Test
  void measuresEveryInterfaceOverTls(SecuredCluster secured) throws Exception {
    try (InterfaceTrials trials = new InterfaceTrials(secured.cluster(), secured.files())) {
      assertThat(trials.runTrials(250, 100).values()).hasSize(10).allMatch(rate -> rate > 0);
    }
  }

  @Test
  void verificationFailsForAlteredBody() {
    MessageSet messages = new MessageSet(1, 100, false);
    byte[] body = messages.createMessage(0).body();
    body[99]++;
    messages.recordDelivery(body);
    QueueStats stats =
        new QueueStats(0, 0, 0, 0, 1, 1, 0, Duration.ZERO, 0, Duration.ZERO, true, 0, true, 0);
    assertThatThrownBy(() -> messages.verifyOutcome(stats)).hasMessageContaining("1 of 1 messages");
  }
}
