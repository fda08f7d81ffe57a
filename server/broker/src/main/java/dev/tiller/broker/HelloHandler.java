package dev.tiller.broker;

import dev.tiller.broker.connection.AcceptedConnection;
import dev.tiller.broker.connection.PeerFailureDetector;
import dev.tiller.broker.connection.Relays;
import dev.tiller.broker.connection.ReplicationReceiver;
import dev.tiller.broker.request.RequestDispatcher;
import dev.tiller.broker.security.BuiltInPrincipal;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.controller.agent.ControlAgent;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.ReplicationHello;
import dev.tiller.replication.ReplicaHost;
import dev.tiller.shard.Principal;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.transport.Connection;
import dev.tiller.transport.EventLoop;

/** Authenticates an incoming connection and chooses what serves it. Shared by all loops. */
record HelloHandler(
    String advertisedAddress,
    ClusterCredential credential,
    ControlAgent agent,
    ReplicaHost host,
    PeerFailureDetector failureDetector,
    RequestDispatcher dispatcher,
    Relays relays) {
  /** Any entry that a peer's WAL can hold must fit, together with the rest of its frame. */
  private static final int MAX_REPLICATION_FRAME_BYTES =
      WriteAheadLog.MAX_RECORD_BYTES + Connection.MAX_FRAME_BYTES;

  void onHello(AcceptedConnection connection, Hello hello) {
    // Precedes authentication, whose refusal the caller would take as final.
    String clusterId = agent.getClusterId();
    if (ProtocolVersion.isOtherCluster(hello, clusterId)) {
      Failure failure = Failures.createOtherCluster(clusterId, hello.getClusterId());
      connection.closeWithFailure(failure.getCode(), failure.getDetail());
    } else if (hello.getFromBroker()) {
      onBrokerHello(connection, hello);
    } else if (!credential.isEnabled()) {
      serveRequests(connection, hello, BuiltInPrincipal.UNAUTHENTICATED_CLIENT);
    } else if (credential.matchesRootToken(hello.getToken())) {
      serveRequests(connection, hello, BuiltInPrincipal.ROOT);
    } else {
      EventLoop loop = connection.getConnection().getLoop();
      agent.authenticateToken(
          hello.getToken(),
          principal -> loop.execute(() -> serveRequests(connection, hello, principal)),
          failure ->
              loop.execute(
                  () -> connection.closeWithFailure(failure.getCode(), failure.getDetail())));
    }
  }

  private void onBrokerHello(AcceptedConnection connection, Hello hello) {
    if (!credential.matchesSecret(hello.getToken())) {
      connection.closeWithFailure(
          FailureCode.UNAUTHENTICATED, "the cluster credential does not match");
    } else if (connection.enforceVersion(agent::getRequiredVersion)) {
      if (hello.hasReplication()) {
        serveReplication(connection, hello.getReplication());
      } else {
        serveRequests(connection, hello, BuiltInPrincipal.BROKER);
      }
    }
  }

  private void serveReplication(AcceptedConnection connection, ReplicationHello hello) {
    if (hello.getTargetBrokerId() != agent.getBrokerId()) {
      connection.closeWithFailure(
          FailureCode.UNAVAILABLE,
          "the broker has not joined as broker " + hello.getTargetBrokerId());
      return;
    }
    connection.completeHandshake(
        agent.getClusterId(),
        advertisedAddress,
        new ReplicationReceiver(
            connection.getConnection(), hello.getSourceBrokerId(), host, failureDetector),
        MAX_REPLICATION_FRAME_BYTES);
    connection.getConnection().moveToLoop(host.getReceivingLoop(hello.getSourceLoopIndex()));
  }

  private void serveRequests(AcceptedConnection connection, Hello hello, Principal principal) {
    if (!principal.isBroker() && !connection.admitClient(hello.getRelayTargetId() != 0)) {
      return;
    }
    if (!principal.isBroker()) {
      connection.registerIfOlder(FeatureLevel.V4, agent.getOutdatedClients()::addConnection);
    }
    int maxFrameBytes =
        principal.isBroker() ? Connection.MAX_FRAME_BYTES : Limits.MAX_REQUEST_FRAME_BYTES;
    if (hello.getRelayTargetId() != 0) {
      relays.startRelay(connection, hello, maxFrameBytes);
    } else {
      connection.completeHandshake(
          agent.getClusterId(),
          advertisedAddress,
          dispatcher.acceptConnection(connection.getConnection(), principal),
          maxFrameBytes);
    }
  }
}
