package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The rights of a commit that names its output queue. */
class NamedOutputScenarioTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new Scheduler(1, null),
          new SimpleMeterRegistry(),
          Map.of(),
          new ClusterCredential("secret"));
  private final AdminClient admin = cluster.getAdmin();
  private final EventLoop loop = cluster.createClientThread("committer");

  @Test
  void nameNeitherRevealsNorReachesAForbiddenQueue() {
    for (String queue : List.of("own-input", "own-output", "visible", "hidden")) {
      cluster.awaitResult(admin.createQueue(queue, QueueOptions.DEFAULT));
    }
    List<TokenGrant> grants =
        List.of(
            new TokenGrant("own-", true, true, false),
            new TokenGrant("visible", false, true, false));
    String token = cluster.awaitResult(admin.createToken("worker", grants));
    LeaseView lease = receiveLease(token);
    ShardRouter router =
        new ShardRouter(
            new ConnectionPool(
                loop,
                cluster.getNetwork(),
                () -> ProtocolVersion.createHello(token).build(),
                RouterSettings.DEFAULT),
            List.of("broker1:1"));

    Failure hidden = commitOutput(router, lease, "hidden");
    assertThat(hidden.getCode()).isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(commitOutput(router, lease, "missing")).isEqualTo(hidden);
    assertThat(commitOutput(router, lease, "visible").getCode())
        .isEqualTo(FailureCode.PERMISSION_DENIED);
    assertThat(commitOutput(router, lease, "own-output")).isEqualTo(Failure.getDefaultInstance());

    assertThat(List.of("hidden", "visible", "own-output"))
        .map(queue -> cluster.awaitResult(admin.getMessageAdmin().getQueueStats(queue)).ready())
        .containsExactly(0L, 0L, 1L);
  }

  private LeaseView receiveLease(String token) {
    TillerClient client = cluster.createTokenClient(cluster.createClientThread("worker"), token);
    cluster.awaitResult(client.openProducer().send(Message.of("own-input", "key", new byte[0])));
    ReceiveOptions options = new ReceiveOptions(1, Duration.ofSeconds(5), Duration.ZERO, 1);
    String lease =
        cluster
            .awaitResult(client.getLowLevelClient().receive("own-input", options))
            .get(0)
            .lease();
    return LeaseView.copyOf(LeaseReference.decodeText(lease).handle());
  }

  private Failure commitOutput(ShardRouter router, LeaseView lease, String queue) {
    List<MessageView> outputs = List.of(MessageView.copyOf(OutgoingMessage.getDefaultInstance()));
    CommitView commit =
        new CommitView(outputs, lease, 0, 1, false, false, null).withQueueNames(List.of(queue));
    CompletableFuture<Failure> result = new CompletableFuture<>();
    loop.execute(
        () ->
            router.callKey(
                lease.routeKey(),
                commit,
                5000,
                (response, unused) -> result.complete(response.getFailure())));
    return cluster.awaitResult(result);
  }
}
