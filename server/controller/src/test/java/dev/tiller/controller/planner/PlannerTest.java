package dev.tiller.controller.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final int BROKER_COUNT = 1000;
  private static final int ZONE_COUNT = 3;
  private static final long FREE_DISK_BYTES = 1L << 40;

  private final List<BrokerView> brokers = new ArrayList<>();
  private final Map<Integer, ShardRoute> routes = new HashMap<>();
  private final Map<Integer, Double> loads = new HashMap<>();
  private final Map<Integer, List<Integer>> moveTargets = new HashMap<>();
  private Plan plan = Plan.EMPTY;
  private long nowMs;
  private long shardBytes;

  @BeforeEach
  void placeShards() {
    List<BrokerRecord> records = new ArrayList<>();
    for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
      records.add(
          BrokerRecord.newBuilder().setBrokerId(brokerId).setZone(getZone(brokerId)).build());
      brokers.add(
          new BrokerView(
              brokerId,
              getZone(brokerId),
              BrokerView.State.UP,
              false,
              false,
              FREE_DISK_BYTES,
              false,
              BrokerCapacity.UNKNOWN));
    }
    InitialPlacement.placeShards(records, 3, 3, 3)
        .forEach(route -> routes.put(route.getShardId(), route));
  }

  @Test
  void initialPlacementCoversAllKeysAndZonesWithAboutTwelvePeers() {
    long nextStartKey = RouteKeys.CONTROLLER_KEY;
    Map<Integer, Set<Integer>> peersAndSelf = new HashMap<>();
    for (ShardRoute route : listRoutesByKey()) {
      assertThat(route.getStartKey()).isEqualTo(nextStartKey);
      nextStartKey = route.getEndKey();
      route
          .getReplicaIdsList()
          .forEach(
              id ->
                  peersAndSelf
                      .computeIfAbsent(id, unused -> new HashSet<>())
                      .addAll(route.getReplicaIdsList()));
    }

    assertThat(nextStartKey).isEqualTo(RouteKeys.END_KEY);
    assertThat(peersAndSelf.values()).allMatch(peers -> peers.size() - 1 <= 16);
    assertThat(peersAndSelf.values().stream().filter(peers -> peers.size() - 1 == 12).count())
        .isGreaterThan(BROKER_COUNT * 9 / 10);
    assertZoneSpread();
    assertThat(runRounds(10)).isZero();
  }

  @Test
  void balancesASkewedLoadAndThenStops() {
    RandomGenerator random = new SplittableRandom(1);
    for (int shardId = 1; shardId < routes.size(); shardId++) {
      loads.put(shardId, shardId == 1 ? 220_000 : 4000 * random.nextExponential());
    }
    runRounds(120);

    double[] leaderLoads = new double[BROKER_COUNT];
    loads.forEach((shardId, load) -> leaderLoads[routes.get(shardId).getLeaderId() - 1] += load);
    var statistics = Arrays.stream(leaderLoads).summaryStatistics();
    assertThat(statistics.getMax() / statistics.getAverage()).isLessThan(1.2);
    assertZoneSpread();
    assertThat(runRounds(10)).isZero();
  }

  @Test
  void replacesFailedAndDrainingBrokersButNotOnesThatAreBrieflyDown() {
    for (int brokerId = 10; brokerId <= BROKER_COUNT; brokerId += 10) {
      boolean draining = brokerId % 20 == 0;
      setBroker(
          brokerId,
          draining ? BrokerView.State.UP : BrokerView.State.FAILED,
          draining,
          FREE_DISK_BYTES);
    }
    setBroker(5, BrokerView.State.DOWN, false, FREE_DISK_BYTES);
    runRounds(20);

    assertThat(countReplicas(brokerId -> brokerId % 10 == 0)).isZero();
    assertThat(countReplicas(brokerId -> brokerId == 5)).isEqualTo(9);
    assertZoneSpread();
  }

  @Test
  void keepsAReplicaWhileNoBrokerHasDiskSpaceForIt() {
    shardBytes = 1 << 30;
    IntStream.rangeClosed(1, BROKER_COUNT)
        .forEach(brokerId -> setBroker(brokerId, BrokerView.State.UP, brokerId == 5, shardBytes));
    runRounds(10);

    assertThat(countReplicas(brokerId -> brokerId == 5)).isEqualTo(9);
  }

  @Test
  void movesALargeShardOnlyAfterALongImbalance() {
    shardBytes = 1 << 30;
    int newBrokerId = BROKER_COUNT + 1;
    brokers.add(
        new BrokerView(
            newBrokerId,
            getZone(1),
            BrokerView.State.UP,
            false,
            false,
            FREE_DISK_BYTES,
            false,
            BrokerCapacity.UNKNOWN));

    assertThat(runRounds(10)).isZero();
    runRounds(20);
    assertThat(countReplicas(brokerId -> brokerId == newBrokerId)).isPositive();
  }

  @Test
  void replansAShrinkWhoseRetainedVotersHaveFailed() {
    routes.put(
        0,
        routes.get(0).toBuilder()
            .clearReplicaIds()
            .addAllReplicaIds(List.of(1, 2, 3, 4, 5))
            .setLeaderId(1)
            .build());
    moveTargets.put(0, List.of(1, 4, 5));
    setBroker(4, BrokerView.State.FAILED, false, FREE_DISK_BYTES);
    setBroker(5, BrokerView.State.FAILED, false, FREE_DISK_BYTES);

    runRounds(1);

    assertThat(routes.get(0).getReplicaIdsList()).containsExactly(1, 2, 3);
  }

  /** Plans and applies rounds, and returns the number of actions. */
  private int runRounds(int roundCount) {
    int actionCount = 0;
    for (int round = 0; round < roundCount; round++) {
      nowMs += PlannerSettings.DEFAULT.loadWindowMs();
      List<ShardView> shards = listRoutesByKey().stream().map(this::createView).toList();
      plan =
          Planner.createPlan(
              new ClusterView(nowMs, brokers, shards, 0, ExpectedRates.NONE, true),
              plan,
              PlannerSettings.DEFAULT);
      plan.actions().forEach(this::applyAction);
      actionCount += plan.actions().size();
    }
    return actionCount;
  }

  private ShardView createView(ShardRoute route) {
    double load = loads.getOrDefault(route.getShardId(), 0.0);
    return new ShardView(
        ShardRecord.newBuilder()
            .setRoute(route)
            .addAllTargetVoterIds(moveTargets.getOrDefault(route.getShardId(), List.of()))
            .build(),
        3,
        ShardView.State.STABLE,
        List.of(),
        List.of(),
        List.of(),
        true,
        false,
        false,
        load,
        load,
        load,
        shardBytes);
  }

  private void applyAction(Action action) {
    ShardRoute.Builder route = routes.get(action.shardId()).toBuilder();
    if (action instanceof Action.Move move) {
      moveTargets.remove(move.shardId());
      route.clearReplicaIds().addAllReplicaIds(move.targetVoterIds());
      route.setLeaderId(move.targetLeaderId() == 0 ? route.getLeaderId() : move.targetLeaderId());
    } else if (action instanceof Action.Transfer transfer) {
      route.setLeaderId(transfer.targetLeaderId());
    } else {
      int childId = routes.size();
      long splitKey = route.getStartKey() / 2 + route.getEndKey() / 2;
      routes.put(childId, route.clone().setShardId(childId).setStartKey(splitKey).build());
      route.setEndKey(splitKey);
      loads.put(childId, loads.compute(action.shardId(), (shardId, load) -> load / 2));
    }
    assertThat(route.getReplicaIdsList())
        .hasSize(3)
        .doesNotHaveDuplicates()
        .contains(route.getLeaderId());
    routes.put(action.shardId(), route.build());
  }

  private List<ShardRoute> listRoutesByKey() {
    return routes.values().stream()
        .sorted(Comparator.comparingLong(ShardRoute::getStartKey))
        .toList();
  }

  private long countReplicas(IntPredicate brokerFilter) {
    return routes.values().stream()
        .flatMap(route -> route.getReplicaIdsList().stream())
        .filter(brokerFilter::test)
        .count();
  }

  private void setBroker(
      int brokerId, BrokerView.State state, boolean draining, long freeDiskBytes) {
    brokers.set(
        brokerId - 1,
        new BrokerView(
            brokerId,
            getZone(brokerId),
            state,
            draining,
            false,
            freeDiskBytes,
            false,
            BrokerCapacity.UNKNOWN));
  }

  private void assertZoneSpread() {
    assertThat(routes.values())
        .allMatch(
            route ->
                route.getReplicaIdsList().stream().map(PlannerTest::getZone).distinct().count()
                    == ZONE_COUNT);
  }

  private static String getZone(int brokerId) {
    return "zone" + (brokerId - 1) * ZONE_COUNT / BROKER_COUNT;
  }
}
