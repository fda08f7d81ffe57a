package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.netty.TlsContexts;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Runs clients that can connect to only one broker, which does not lead the controller. */
@UsesSecuredCluster
class TlsRelayTest {
  private static final int TIMEOUT_MS = 30_000;
  private static final int SEND_BUFFER_BYTES = 8 << 20;

  /** Enough that every broker leads the shard of at least one. */
  private static final int QUEUE_COUNT = 12;

  /** Spans many TLS records. */
  private static final int BODY_BYTES = 500_000;

  private final SecuredCluster secured;
  private final AdminClient root;

  TlsRelayTest(SecuredCluster secured) {
    this.secured = secured;
    root = secured.root().getAdminClient();
  }

  @Test
  void sendsReceivesAndCommitsThroughARelay() {
    byte[] body = new byte[BODY_BYTES];
    new Random(1).nextBytes(body);
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMillis(TIMEOUT_MS));
    try (TillerClient client = connectClient("relayed-worker")) {
      LowLevelClient operations = client.getLowLevelClient();
      for (int index = 0; index < QUEUE_COUNT; index++) {
        String queue = "relayed-" + index;
        byte[] state = {(byte) index};
        client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join();
        client.openProducer(queue).send(queue, "key", body).join();
        Delivery delivery = operations.receive(queue, options).join().get(0);
        operations.commit(delivery.lease(), StateChange.set(state), List.of()).join();

        assertThat(delivery.body()).isEqualTo(body);
        assertThat(operations.readState(queue, "key").join()).contains(state);
      }
    }
  }

  @Test
  void relayedConnectionHasOnlyTheRightsOfItsTokenUntilThatIsRevoked() {
    try (TillerClient client = connectClient("relayed-revoked")) {
      AdminClient admin = client.getAdminClient();
      admin.createQueue("relayed-rights", QueueOptions.DEFAULT).join();
      assertThat(Refusals.awaitRefusal(admin.listTokens()).getCode())
          .isEqualTo(ErrorCode.PERMISSION_DENIED);

      root.revokeToken("relayed-revoked").join();

      assertThat(Refusals.awaitRefusal(admin.getQueue("relayed-rights")).getCode())
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
  }

  private TillerClient connectClient(String tokenName) {
    int leaderId = root.getClusterStatus(false).join().controllerLeaderId();
    String address = root.getBrokerAddresses().join().get(leaderId == 1 ? 2 : 1);
    String token = secured.createToken(tokenName, new TokenGrant("relayed-", true, true, true));
    ClientEnvironment direct =
        ClientEnvironment.startThreads(TlsContexts.forClient(secured.files().getCaFile()));
    return new DefaultClient(
        new ClientEnvironment(
            direct.loop(),
            new SingleAddressNetwork(direct.network(), address),
            direct.random(),
            direct.handlerExecutor(),
            direct.isLoopThread(),
            direct.shutdown()),
        new ClientSettings(
            List.of(address),
            token,
            TIMEOUT_MS,
            TIMEOUT_MS,
            SEND_BUFFER_BYTES,
            TIMEOUT_MS,
            RouterSettings.DEFAULT,
            ClientSettings.Tuning.DEFAULT));
  }

  /** Closes every connection to another address before it carries a frame. */
  private record SingleAddressNetwork(Network delegate, String reachableAddress)
      implements Network {
    @Override
    public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
      Connection connection = delegate.connect(loop, address, handler);
      if (!address.equals(reachableAddress)) {
        connection.close();
      }
      return connection;
    }

    @Override
    public Listener listen(
        String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
      return delegate.listen(address, loops, acceptor);
    }
  }
}
