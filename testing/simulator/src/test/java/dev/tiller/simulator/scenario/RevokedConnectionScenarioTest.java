package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.WatchLeaderChanges;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedThread;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a token's connection keeps at a broker, before and after the token's revocation. */
class RevokedConnectionScenarioTest {
  private static final String QUEUE = "orders";

  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, new SimpleMeterRegistry(), Map.of(), new ClusterCredential("secret"));
  private final AdminClient admin = cluster.getAdmin();
  private final SimulatedThread thread = cluster.createClientThread("application");
  private final List<Response> responses = new ArrayList<>();
  private final List<Integer> reportedBacklogs = new ArrayList<>();
  private ConnectionPool pool;
  private ClusterStatus.Shard shard;
  private int queueId;

  @BeforeEach
  void createQueueAndToken() {
    cluster.awaitResult(admin.setBalancingEnabled(false));
    cluster.awaitResult(admin.createQueue(QUEUE, QueueOptions.DEFAULT));
    queueId = cluster.awaitResult(admin.getQueue(QUEUE)).id();
    String token =
        cluster.awaitResult(
            admin.createToken("former", List.of(new TokenGrant(QUEUE, false, true, false))));
    pool =
        new ConnectionPool(
            thread,
            cluster.getNetwork(),
            () -> ProtocolVersion.createHello(token).build(),
            RouterSettings.DEFAULT);
    scheduler.runForMs(5000);
    long routeKey = RouteKeys.getQueueStart(queueId);
    shard =
        cluster.awaitResult(admin.getClusterStatus(true)).shards().stream()
            .filter(candidate -> candidate.startKey() <= routeKey && routeKey < candidate.endKey())
            .findFirst()
            .orElseThrow();
  }

  @Test
  void revocationEndsSubscriptionsAndWatchesAndStopsBacklogReports() {
    sendWatch();
    sendRequest(
        Request.newBuilder()
            .setSubscribe(
                Subscribe.newBuilder().setWorkerId(7).setSequence(1).addQueueIds(queueId)));
    assertThat(responses).isEmpty();
    assertThat(reportedBacklogs).containsExactly(0);

    cluster.awaitResult(admin.revokeToken("former"));
    cluster.awaitResult(cluster.getOperatorClient().openProducer().send(QUEUE, "key", new byte[0]));
    scheduler.runForMs(3000);

    assertThat(reportedBacklogs).containsExactly(0);
    assertThat(responses)
        .hasSize(2)
        .allSatisfy(response -> assertThat(response.getFailure().getDetail()).contains("revoked"));
    assertThat(cluster.awaitResult(admin.getMessageAdmin().listWorkers(QUEUE))).isEmpty();
  }

  @Test
  void connectionKeepsOneWatch() {
    for (int count = 0; count < 5; count++) {
      sendWatch();
    }

    assertThat(responses).hasSize(4);
  }

  private void sendWatch() {
    sendRequest(
        Request.newBuilder()
            .setWatchLeaderChanges(WatchLeaderChanges.newBuilder().setAfterSequence(1)));
  }

  private void sendRequest(Request.Builder request) {
    ResponseHandler handler =
        new ResponseHandler() {
          @Override
          public void onResponse(Response response) {
            responses.add(response);
          }

          @Override
          public void onDeliveries(SubscriptionStatus status, List<GrantView> grants) {
            reportedBacklogs.add(status.backlog());
          }
        };
    String address = cluster.listBrokers().get(shard.leaderId() - 1) + ":1";
    thread.execute(() -> pool.send(address, shard.shardId(), ProtobufRequest.of(request), handler));
    scheduler.runForMs(1000);
  }
}
