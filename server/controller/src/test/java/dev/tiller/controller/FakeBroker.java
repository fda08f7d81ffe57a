package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.controller.agent.AgentConfiguration;
import dev.tiller.controller.agent.AgentEnvironment;
import dev.tiller.controller.agent.AgentListener;
import dev.tiller.controller.agent.ControlAgent;
import dev.tiller.controller.backup.BackupEnvironment;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.LoopTimes;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.Call;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.replica.LocalRecords;
import dev.tiller.shard.replica.MoveTarget;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.ShardLoad;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import dev.tiller.transport.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** A real control agent whose replicas and disk are fakes. */
final class FakeBroker implements ReplicaManager, LocalRecords, AgentListener {
  /** The simulator tests backups, with real replicas. */
  static final BackupEnvironment NO_BACKUPS =
      new BackupEnvironment(null, null, null, null, null, null, null);

  private static final int MOVE_DURATION_MS = 1500;
  static final double FOLLOWER_COST = 0.25;

  final String address;
  private final Set<Integer> vouchedShardIds = new HashSet<>();
  final String zone;
  final NavigableMap<Integer, FakeShard> replicas = new TreeMap<>();
  final Set<Integer> unverifiedShardIds = new TreeSet<>();
  final Set<Integer> damagedShardIds = new TreeSet<>();
  final FakeMachine machine = new FakeMachine();
  List<ShardLoad> shardLoads = List.of();
  List<String> seedAddresses = FakeCluster.SEED_ADDRESSES;
  String configuredClusterId = "";
  ControlAgent agent;
  int brokerId;
  int createdReplicaCount;
  Executor peerCallExecutor = Runnable::run;
  long flushDelayMs;
  long freeDiskBytes = 1L << 40;
  boolean running;
  boolean removed;
  IntPredicate isRetiredShard = shardId -> false;
  int lastEarlierShardId;

  /** The listen address that this broker reaches instead of an advertised address. */
  final Map<String, String> resolvedAddresses = new HashMap<>();

  /** Records become durable only once this completes. */
  CompletableFuture<Void> diskWritable = CompletableFuture.completedFuture(null);

  private final FakeCluster cluster;
  private final Map<String, ByteString> records = new HashMap<>();
  private Network.Listener listener;

  FakeBroker(FakeCluster cluster, String address, String zone) {
    this.cluster = cluster;
    this.address = address;
    this.zone = zone;
  }

  void startProcess() {
    startProcess(address);
  }

  void startProcess(String listenAddress) {
    agent =
        new ControlAgent(
            new AgentConfiguration(
                address,
                zone,
                seedAddresses,
                configuredClusterId,
                "",
                cluster.settings,
                RouterSettings.DEFAULT),
            new AgentEnvironment(
                cluster.loop,
                new ResolvingNetwork(cluster.network, resolvedAddresses),
                cluster.random,
                this,
                this,
                this,
                NO_BACKUPS));
    openListener(listenAddress);
    agent.start();
  }

  void openListener(String listenAddress) {
    listener =
        cluster.network.listen(
            listenAddress,
            List.of(cluster.loop),
            connection ->
                new MeteredConnection(
                    cluster, connection, call -> peerCallExecutor.execute(() -> onCall(call))));
  }

  void killProcess() {
    running = false;
    agent.close();
    listener.close();
    cluster.network.resetConnections(address);
    replicas.values().forEach(cluster::electLeader);
  }

  void wipeDisk() {
    records.clear();
    replicas.values().forEach(shard -> shard.holderIds.remove(brokerId));
    replicas.clear();
    createdReplicaCount = 0;
  }

  void onCall(Call call) {
    switch (call.getRequest().getBodyCase()) {
      case PING -> call.respond(Response.newBuilder());
      case CONTROLLER -> cluster.onControllerCall(this, call);
      default -> agent.onCall(call);
    }
  }

  void addReplica(FakeShard shard) {
    replicas.put(shard.shardId, shard);
    shard.holderIds.add(brokerId);
  }

  List<FakeShard> listLedShards() {
    return replicas.values().stream()
        .filter(shard -> shard.leaderId == brokerId && shard.shardId != 0)
        .toList();
  }

  double getLeaderLoad() {
    return listLedShards().stream().mapToDouble(shard -> shard.operationsPerS).sum();
  }

  double getReplicaLoad() {
    return replicas.values().stream().mapToDouble(shard -> shard.operationsPerS).sum();
  }

  long countPeers() {
    return replicas.tailMap(1).values().stream()
        .flatMap(shard -> shard.voterIds.stream())
        .filter(id -> id != brokerId)
        .distinct()
        .count();
  }

  @Override
  public void start(int assignedId) {
    running = true;
    replicas.values().forEach(cluster::electLeader);
  }

  @Override
  public CompletableFuture<Void> createReplica(
      int shardId, KeyRange range, List<Integer> voterIds, List<Row> initialRows) {
    FakeShard shard =
        cluster.shards.computeIfAbsent(shardId, id -> new FakeShard(id, range, voterIds));
    if (!replicas.containsKey(shardId)) {
      createdReplicaCount++;
      addReplica(shard);
      initialRows.forEach(
          row ->
              assertThat(shard.rows.computeIfAbsent(row.key(), key -> row.value()))
                  .isEqualTo(row.value()));
      if (shard.holderIds.containsAll(voterIds)) {
        cluster.setLeader(shard, voterIds.get(0));
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<List<ReplicaStatus>> listReplicas() {
    return CompletableFuture.completedFuture(
        replicas.values().stream().map(this::describeReplica).toList());
  }

  private ReplicaStatus describeReplica(FakeShard shard) {
    boolean leading = shard.leaderId == brokerId;
    return new ReplicaStatus(
        shard.shardId,
        shard.range,
        leading ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER,
        shard.term,
        shard.leaderId,
        new ReplicaStatus.Members(
            shard.voterIds,
            shard.getLearnerIds(),
            shard.membershipIndex,
            true,
            0,
            shard.voterIds.size()),
        !unverifiedShardIds.contains(shard.shardId),
        damagedShardIds.contains(shard.shardId),
        ReplicaStatus.Stall.NONE,
        0,
        leading
            ? shard.voterIds.stream().filter(id -> !cluster.isUsable(shard, id)).toList()
            : List.of(),
        leading ? shard.inactiveLearnerIds : List.of(),
        shard.awaitedBrokers,
        leading ? shard.countOperations(cluster.loop.getMonotonicMs(), cluster.random) : 0,
        shard.waitingSendCount,
        shard.storedBytes,
        shard.rangeVersion);
  }

  @Override
  public CompletableFuture<Boolean> changeMembership(int shardId, MoveTarget target) {
    List<Integer> targetVoterIds = target.voterIds();
    return runAsLeader(
        shardId,
        shard -> {
          if (!shard.targetVoterIds.equals(targetVoterIds)
              && !(shard.targetVoterIds.isEmpty() && shard.voterIds.equals(targetVoterIds))) {
            shard.targetVoterIds = targetVoterIds;
            shard.movedUrgently |= target.urgent();
            shard.membershipIndex++;
            cluster.loop.schedule(
                MOVE_DURATION_MS, () -> cluster.finishMove(shard, targetVoterIds));
          }
        });
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(int shardId, int targetId) {
    return runAsLeader(
        shardId,
        shard -> {
          if (shard.voterIds.contains(targetId) && cluster.isUsable(shard, targetId)) {
            cluster.setLeader(shard, targetId);
          }
        });
  }

  @Override
  public CompletableFuture<SplitResult> splitShard(
      int shardId, long expectedEndKey, int firstChildShardId, SplitPoint splitPoint) {
    FakeShard shard = replicas.get(shardId);
    return CompletableFuture.completedFuture(
        shard != null && shard.leaderId == brokerId && shard.range.end() == expectedEndKey
            ? cluster.splitShard(shard, firstChildShardId, splitPoint)
            : SplitResult.NOT_READY);
  }

  @Override
  public CompletableFuture<Boolean> removeReplica(
      int shardId, long membershipIndex, Map<Integer, Long> memberStartKeys) {
    FakeShard shard = replicas.remove(shardId);
    if (shard != null) {
      assertThat(shard.isRetired || !shard.voterIds.contains(brokerId)).isTrue();
      shard.holderIds.remove(brokerId);
    }
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Boolean> vouchForReplica(int shardId) {
    if (unverifiedShardIds.remove(shardId)) {
      vouchedShardIds.add(shardId);
    }
    return CompletableFuture.completedFuture(vouchedShardIds.contains(shardId));
  }

  @Override
  public long getStorageHangMs() {
    return 0;
  }

  @Override
  public long getLastSlowReadMs() {
    return Long.MIN_VALUE;
  }

  @Override
  public long getFlushDelayMs() {
    return flushDelayMs;
  }

  @Override
  public List<LoopTimes> listLoopTimes() {
    double load = getLeaderLoad() + FOLLOWER_COST * (getReplicaLoad() - getLeaderLoad());
    return machine.advanceLoopTimes(cluster.loop.getMonotonicMs(), load, cluster.random);
  }

  @Override
  public int getLoopIndex(int shardId) {
    return shardId % machine.loopCount;
  }

  @Override
  public void setShardLoads(List<ShardLoad> loads) {
    shardLoads = loads;
  }

  @Override
  public void setFeatureLevel(int featureLevel) {}

  @Override
  public void setExclusionIndexes(Map<Integer, Long> membershipIndexes) {}

  @Override
  public void setRetiredShards(IntPredicate isRetired) {
    isRetiredShard = isRetired;
  }

  @Override
  public void setDiskOrigin(int lastEarlierShardId, Map<Integer, ShardRoute> voterRoutes) {
    this.lastEarlierShardId = lastEarlierShardId;
  }

  @Override
  public long getFreeDiskBytes() {
    return freeDiskBytes;
  }

  @Override
  public ByteString getRecord(String name) {
    return records.get(name);
  }

  @Override
  public CompletableFuture<Void> putRecord(String name, ByteString value) {
    diskWritable = diskWritable.thenRun(() -> records.put(name, value));
    return diskWritable;
  }

  @Override
  public void onJoined(String clusterId, int assignedId) {
    brokerId = assignedId;
    cluster.brokersById.put(assignedId, this);
  }

  @Override
  public void onRoutingChanged(Routing routing) {
    // Tests read the routing from the agent.
  }

  @Override
  public void onStorageHung(long hangMs) {
    throw new AssertionError("the storage of a fake broker never hangs");
  }

  @Override
  public void onRemoved() {
    removed = true;
  }

  private CompletableFuture<Boolean> runAsLeader(int shardId, Consumer<FakeShard> action) {
    FakeShard shard = replicas.get(shardId);
    boolean leading = shard != null && shard.leaderId == brokerId;
    if (leading) {
      action.accept(shard);
    }
    return CompletableFuture.completedFuture(leading);
  }
}
