package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.routing.ClusterPin;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Request;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterPinTest {
  private final List<String> frameRecipients = new ArrayList<>();

  @Test
  void concurrentFirstConnectionsCarryRequestsToOneCluster() {
    ManualEventLoop loop = new ManualEventLoop();
    InMemoryNetwork network = new InMemoryNetwork();
    ConnectionPool pool =
        new ConnectionPool(
            loop, network, new ClusterPin(Hello.getDefaultInstance()), RouterSettings.DEFAULT);
    List<String> failureDetails = new ArrayList<>();

    for (String clusterId : List.of("a", "b")) {
      String address = clusterId + ":7400";
      network.listen(address, List.of(loop), connection -> acceptConnection(connection, clusterId));
      pool.send(
          address,
          Request.newBuilder(),
          response -> failureDetails.add(response.getFailure().getDetail()));
    }
    loop.runUntilIdle();

    assertThat(frameRecipients).containsExactly("a", "b", "a");
    assertThat(failureDetails)
        .containsExactly("the broker belongs to cluster b, but the caller to cluster a");
  }

  private ConnectionHandler acceptConnection(Connection connection, String clusterId) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(SharedBuffer frame) {
        frameRecipients.add(clusterId);
        connection.send(ConnectionStatus.newBuilder().setClusterId(clusterId).build());
      }

      @Override
      public void onClosed(String reason) {}
    };
  }
}
