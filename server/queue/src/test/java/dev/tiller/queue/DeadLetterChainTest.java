package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.ShardAdminRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeadLetterChainTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void eachRedriveReturnsAMessageByOneStep() {
    List<Integer> chain = List.of(DISPATCH, BILLING, TRACKING, AUDIT);
    cluster.sendMessages(DISPATCH, "k", "order");
    for (int index = 1; index < chain.size(); index++) {
      int targetId = chain.get(index);
      cluster.catalog.editSettings(
          chain.get(index - 1),
          settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(targetId));
      TestWorker worker = cluster.subscribeWorker(chain.get(index - 1), 1);
      worker.nack(worker.takeOnlyGrant());
    }

    for (int queueId : List.of(AUDIT, TRACKING, BILLING)) {
      cluster.callAdmin(
          RouteKeys.getQueueStart(queueId),
          ShardAdminRequest.newBuilder().setRedriveMessages(RedriveMessages.getDefaultInstance()));
    }

    Grant grant = cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant();
    assertThat(grant.getMessages(0).getBody().toStringUtf8()).isEqualTo("order");
    assertThat(grant.getMessages(0).getHeadersList()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A redrive to a FIFO queue adds its header beyond the limit",
      withExceptions = AssertionError.class)
  void redriveToAFifoQueueKeepsTheHeadersWithinTheLimit() {
    cluster.catalog.putQueue(DISPATCH, "dispatch.fifo");
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(AUDIT));
    OutgoingMessage.Builder message = TestCluster.createMessage(DISPATCH, "k", "m").toBuilder();
    for (int index = 0; index < Limits.MAX_HEADER_COUNT; index++) {
      message.addHeadersBuilder().setName("h" + index);
    }
    cluster.openProducer(DISPATCH).send(1, message.build());
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.nack(worker.takeOnlyGrant());

    cluster.callAdmin(
        RouteKeys.getQueueStart(AUDIT),
        ShardAdminRequest.newBuilder().setRedriveMessages(RedriveMessages.getDefaultInstance()));

    Grant grant = cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant();
    assertThat(grant.getMessages(0).getHeadersCount()).isEqualTo(Limits.MAX_HEADER_COUNT);
  }
}
