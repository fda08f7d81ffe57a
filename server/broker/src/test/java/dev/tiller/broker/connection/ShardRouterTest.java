package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.LookupQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.MockBroker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardRouterTest {
  private static final int BROKER_COUNT = 4;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final Routing.Builder routing = Routing.newBuilder();
  private final List<String> lookupAddresses = new ArrayList<>();
  private final List<Call> refreshes = new ArrayList<>();
  private final Set<String> refreshAddresses = new HashSet<>();
  private FailureCode refusalCode = FailureCode.NOT_LEADER;

  @BeforeEach
  void startBrokers() {
    for (int id = 1; id <= BROKER_COUNT; id++) {
      String address = "broker:" + id;
      MockBroker.listen(network, loop, address, call -> onCall(address, call));
      routing.addBrokersBuilder().setBrokerId(id).setAddress(address);
      routing.addShardsBuilder().setShardId(id).setStartKey(id).setEndKey(id + 1).addReplicaIds(id);
    }
  }

  @Test
  void routersWithOneSeedSpreadTheirLookupsOverTheBrokers() {
    Set<String> lastAddresses = new HashSet<>();
    for (int routerCount = 0; routerCount < 20; routerCount++) {
      ShardRouter router = createConnectedRouter();
      for (int count = 0; count < 100; count++) {
        router.sendToAnyBroker(
            Request.newBuilder().setLookupQueue(LookupQueue.getDefaultInstance()), response -> {});
        loop.runUntilIdle();
      }
      lastAddresses.add(lookupAddresses.get(lookupAddresses.size() - 1));
    }

    assertThat(lastAddresses).hasSize(BROKER_COUNT);
  }

  @Test
  void failoverRefreshesOnlyTheFailedShardsAndKeepsTheOtherBrokers() {
    ShardRouter router = createConnectedRouter();
    List.of(1, 2).forEach(key -> router.sendToKey(key, Request.newBuilder(), response -> {}));
    loop.advanceMs(RouterSettings.DEFAULT.pingIntervalMs());
    router.sendToKey(3, Request.newBuilder(), response -> {});
    loop.runUntilIdle();

    assertThat(refreshes)
        .extracting(call -> call.getRequest().getGetRouting().getShardIdsList())
        .containsExactly(List.of(1), List.of(2, 3));

    Routing.Builder partial =
        Routing.newBuilder().setPartial(true).addBrokers(routing.getBrokers(0));
    refreshes.get(0).respond(Response.newBuilder().setRouting(partial));
    loop.runUntilIdle();
    assertThat(router.getTable().getAddresses()).hasSize(BROKER_COUNT);
  }

  @Test
  void eachSplitRefreshesOnlyTheRangeOfItsShardAtOnce() {
    ShardRouter router = createConnectedRouter();
    refusalCode = FailureCode.WRONG_SHARD;
    List.of(2, 2, 3).forEach(key -> router.sendToKey(key, Request.newBuilder(), response -> {}));
    loop.runUntilIdle();

    assertThat(refreshes)
        .flatExtracting(call -> call.getRequest().getGetRouting().getRangesList())
        .extracting(range -> List.of(range.getStartKey(), range.getEndKey()))
        .containsExactly(List.of(2L, 3L), List.of(3L, 4L));
  }

  @Test
  void onlyALongSeriesOfRefreshesConnectsToFurtherBrokers() {
    ConnectionPool pool =
        new ConnectionPool(loop, network, Hello::getDefaultInstance, RouterSettings.DEFAULT);
    ShardRouter router = new ShardRouter(pool, List.of("broker:1"));
    router.applyRouting(routing.build());
    pool.send("broker:1", Request.newBuilder(), null);

    for (int gapMs : List.of(10_000, 200)) {
      assertThat(refreshAddresses).isSubsetOf("broker:1");
      for (int count = 0; count < 24; count++) {
        loop.advanceMs(gapMs);
        router.refreshRouting();
        loop.runUntilIdle();
        refreshes.forEach(call -> call.respond(Response.newBuilder().setRouting(routing)));
        refreshes.clear();
      }
    }

    assertThat(refreshAddresses).hasSize(BROKER_COUNT);
  }

  private ShardRouter createConnectedRouter() {
    ConnectionPool pool =
        new ConnectionPool(loop, network, Hello::getDefaultInstance, RouterSettings.DEFAULT);
    ShardRouter router = new ShardRouter(pool, List.of("broker:1"));
    router.applyRouting(routing.build());
    routing
        .getBrokersList()
        .forEach(broker -> pool.send(broker.getAddress(), Request.newBuilder(), null));
    loop.advanceMs(1);
    return router;
  }

  private void onCall(String address, Call call) {
    switch (call.getRequest().getBodyCase()) {
      case GET_ROUTING -> {
        refreshes.add(call);
        refreshAddresses.add(address);
      }
      case LOOKUP_QUEUE -> {
        lookupAddresses.add(address);
        call.fail(FailureCode.QUEUE_NOT_FOUND, "scripted");
      }
      default -> call.fail(refusalCode, "scripted");
    }
  }
}
