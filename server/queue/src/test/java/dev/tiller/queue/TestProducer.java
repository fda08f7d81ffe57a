package dev.tiller.queue;

import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;

/** A producer session whose sequences the test chooses. */
final class TestProducer {
  final RecordingCall openCall;
  private final TestCluster cluster;

  TestProducer(TestCluster cluster, SessionId.Builder id) {
    this(cluster, OpenSession.newBuilder().setSession(id));
  }

  TestProducer(TestCluster cluster, OpenSession.Builder open) {
    this.cluster = cluster;
    openCall =
        cluster.submitRequest(
            open.getSession().getRouteKey(), Request.newBuilder().setOpenSession(open));
  }

  SessionOpened getOpened() {
    return openCall.getFinalResponse().getSessionOpened();
  }

  RecordingCall send(long firstSequence, OutgoingMessage... messages) {
    return sendAs(TestPrincipal.ADMIN, firstSequence, messages);
  }

  RecordingCall sendAs(Principal principal, long firstSequence, OutgoingMessage... messages) {
    Send.Builder send =
        Send.newBuilder()
            .setSession(getOpened().getSession())
            .setEpoch(getOpened().getEpoch())
            .setFirstSequence(firstSequence)
            .addAllMessages(List.of(messages));
    return cluster.submitRequest(
        send.getSession().getRouteKey(), PackedForms.packSend(send), principal);
  }

  RecordingCall close() {
    return closeUnlessStored(0);
  }

  RecordingCall closeUnlessStored(long sequence) {
    SessionId id = getOpened().getSession();
    return cluster.submitRequest(
        id.getRouteKey(),
        Request.newBuilder()
            .setCloseSession(
                CloseSession.newBuilder()
                    .setSession(id)
                    .setEpoch(getOpened().getEpoch())
                    .setUnstoredSequence(sequence)));
  }
}
