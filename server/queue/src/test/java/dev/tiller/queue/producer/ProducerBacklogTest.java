package dev.tiller.queue.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.SessionId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProducerBacklogTest {
  private long nowMs;
  private final ProducerBacklog backlog = new ProducerBacklog(() -> nowMs);

  @Test
  void sumsTheLastReportOfEachSessionAndForgetsOldReports() {
    reportWaitingCount(1, 500);
    reportWaitingCount(1, 300);
    reportWaitingCount(2, 40);
    reportWaitingCount(3, -1);
    assertThat(backlog.getWaitingCount()).isEqualTo(340);

    nowMs += 1000;
    assertThat(backlog.getWaitingCount()).isEqualTo(340);
    nowMs += 1000;
    assertThat(backlog.getWaitingCount()).isZero();
  }

  private void reportWaitingCount(long sessionKey, int waitingCount) {
    SessionId.Builder session = SessionId.newBuilder().setRouteKey(sessionKey);
    backlog.recordSend(new SendView(List.of(), session.build(), 1, 1, waitingCount));
  }
}
