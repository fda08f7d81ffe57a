package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker's ID, which a reader can see, gives another principal no power over that worker. */
class WorkerIdentityTest {
  private static final Principal OTHER =
      new TestPrincipal("other", false, (right, queue) -> queue.equals("audit"));

  private final TestCluster cluster = new TestCluster();
  private final TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foreignSubscriptionRevokesNoLease(boolean leaseLoadedLater) {
    cluster.sendMessages(DISPATCH, "k", "input");
    Grant grant = worker.takeOnlyGrant();
    if (leaseLoadedLater) {
      cluster.failOver(DISPATCH);
    } else {
      worker.getSubscription().disconnect();
    }

    subscribeWithSameId();
    cluster.loop.advanceMs(1000);

    assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void foreignSubscriptionNeitherBlocksNorIsReplacedByAReconnection() {
    worker.getSubscription().disconnect();
    TestWorker foreignWorker = subscribeWithSameId();

    worker.reconnect();
    cluster.sendMessages(DISPATCH, "k", "dispatched");
    cluster.sendMessages(AUDIT, "k", "audited");

    assertThat(worker.drainMessages()).containsExactly("dispatched");
    assertThat(foreignWorker.drainMessages()).containsExactly("audited");
  }

  @Test
  void updateOfAnEarlierSubscriptionChangesNothing() {
    worker.reconnect();
    for (boolean cancel : List.of(false, true)) {
      cluster.submitRequest(0, new SubscriptionUpdate(1, 0, 5, 0, 0, cancel), TestPrincipal.ADMIN);
    }

    cluster.sendToKeys(DISPATCH, "k", 3, 0);

    assertThat(worker.takeGrants()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lateCopyOfAnEndedSubscriptionGetsNoGrant(int sequence) {
    worker.reconnect();
    worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    cluster.sendMessages(DISPATCH, "k", "input");

    Subscribe.Builder copy =
        Subscribe.newBuilder()
            .setWorkerId(1)
            .addQueueIds(DISPATCH)
            .setCredit(1)
            .setSequence(sequence);
    assertThat(new TestWorker(cluster, copy, TestPrincipal.ADMIN).takeGrants()).isEmpty();

    worker.reconnect();
    assertThat(worker.takeOnlyGrant().getAttempt()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateCopyGetsNoGrantFromANewLeader(boolean hasTicketOfFormerLeader) {
    Request.Builder copy =
        Request.newBuilder()
            .setSubscribe(Subscribe.newBuilder().setWorkerId(1).addQueueIds(DISPATCH).setCredit(1))
            .setTicket(Ticket.getDefaultInstance());
    if (hasTicketOfFormerLeader) {
      copy.setTicket(submitOnce(copy).getFinalResponse().getFailure().getTicket());
    }
    worker.reconnect();
    worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    cluster.failOver(DISPATCH);
    cluster.sendMessages(DISPATCH, "k", "input");

    assertThat(submitOnce(copy).getDeliveries()).isEmpty();

    worker.reconnect();
    assertThat(worker.takeOnlyGrant().getAttempt()).isEqualTo(1);
  }

  private RecordingCall submitOnce(Request.Builder request) {
    return cluster.submitRequest(
        RouteKeys.getQueueStart(DISPATCH), ProtobufRequest.of(request), TestPrincipal.ADMIN);
  }

  private TestWorker subscribeWithSameId() {
    return new TestWorker(
        cluster,
        Subscribe.newBuilder()
            .setWorkerId(1)
            .addQueueIds(AUDIT)
            .setCredit(1)
            .setReconnecting(true)
            .setSequence(5),
        OTHER);
  }
}
