package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.PositionIssuer;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AccessTest {
  private static final Principal OTHER = new TestPrincipal("other", false, (right, queue) -> true);

  private final TestCluster cluster = new TestCluster();
  private final Set<Principal.Right> rights = new HashSet<>(List.of(Principal.Right.values()));
  private final Principal restricted =
      new TestPrincipal("admin", false, (right, queue) -> rights.contains(right));

  @Test
  void refusedSubscriptionListsEveryDeniedQueue() {
    Principal principal =
        new TestPrincipal("partial", false, (right, queue) -> queue.equals("dispatch"));
    Subscribe.Builder request =
        Subscribe.newBuilder()
            .addAllQueueIds(List.of(TestCluster.AUDIT, DISPATCH, TestCluster.BILLING));

    RecordingCall call = new TestWorker(cluster, request, principal).getSubscription();

    assertDenied(call);
    assertThat(call.getFinalResponse().getFailure().getDeniedQueueIdsList())
        .containsExactly(TestCluster.AUDIT, TestCluster.BILLING);
  }

  @Test
  void sendNeedsTheSendRightAndItsOwnSession() {
    TestProducer producer = cluster.openProducer("relay");
    SessionId id = producer.getOpened().getSession();
    rights.remove(Principal.Right.SEND);

    assertDenied(producer.sendAs(restricted, 1, createMessage(DISPATCH, "k", "1")));
    assertDenied(producer.sendAs(OTHER, 1, createMessage(DISPATCH, "k", "1")));
    assertDenied(
        cluster.submitRequest(id.getRouteKey(), producer.openCall.getRequest().toBuilder(), OTHER));
  }

  @Test
  void commitNeedsTheSendRightOnItsOutputs() {
    cluster.sendMessages(DISPATCH, "k", "1");
    TestWorker worker = subscribeRestrictedWorker();
    rights.remove(Principal.Right.SEND);

    assertDenied(worker.commit(worker.takeOnlyGrant(), createMessage(BILLING, "k", "x")));
  }

  @Test
  void revokedConsumeRightEndsDeliveriesCommitsAndStateReads() {
    cluster.sendMessages(DISPATCH, "k", "1");
    TestWorker worker = subscribeRestrictedWorker();
    rights.remove(Principal.Right.CONSUME);
    rights.remove(Principal.Right.READ);
    cluster.sendMessages(DISPATCH, "other", "2");

    assertDenied(worker.getSubscription());
    assertDenied(worker.commit(worker.takeOnlyGrant()));
    assertDenied(subscribeRestrictedWorker().getSubscription());
    assertDenied(
        cluster.submitRequest(
            0, cluster.readState(DISPATCH, "k").getRequest().toBuilder(), restricted));
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("2");
  }

  @Test
  void alteredOrForeignLeaseHandleIsRefused() {
    cluster.sendMessages(DISPATCH, "k", "1");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    Commit.Builder commit = createCommit(worker.takeOnlyGrant());

    assertThat(getFailureCode(cluster.submitRequest(0, PackedForms.packCommit(commit), OTHER)))
        .isEqualTo(FailureCode.INVALID_REQUEST);
    commit.getLeaseBuilder().setFirstToken(99);
    assertThat(getFailureCode(worker.commit(commit))).isEqualTo(FailureCode.INVALID_REQUEST);
  }

  @Test
  void transfersNeedABrokerAndAdministrationTheAdminRight() {
    rights.remove(Principal.Right.ADMIN);
    rights.remove(Principal.Right.READ);
    Request.Builder request = Request.newBuilder();
    request
        .getShardAdminBuilder()
        .getCursorBuilder()
        .setRouteKey(RouteKeys.getQueueStart(DISPATCH));

    request.getShardAdminBuilder().getPurgeQueueBuilder();
    assertDenied(cluster.submitRequest(0, request, restricted));
    request.getShardAdminBuilder().getListProducersBuilder();
    assertDenied(cluster.submitRequest(0, request, restricted));
    assertDenied(
        cluster.submitRequest(
            0, request.setTransfer(TransferRequest.newBuilder().setCheckQueueId(DISPATCH))));
    TransferView transfer =
        new TransferView(
            new TransferHeader(0, 1, 0, 0, 0, false, PositionIssuer.UNKNOWN), List.of());
    assertDenied(cluster.submitRequest(0, transfer, TestPrincipal.ADMIN));
  }

  private TestWorker subscribeRestrictedWorker() {
    return new TestWorker(
        cluster, Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(5), restricted);
  }

  private static void assertDenied(RecordingCall call) {
    assertThat(getFailureCode(call)).isEqualTo(FailureCode.PERMISSION_DENIED);
  }
}
