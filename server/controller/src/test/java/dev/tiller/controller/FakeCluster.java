package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.service.ControllerService;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.ClusterReport;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.DeleteQueue;
import dev.tiller.protocol.wire.DrainBroker;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetClusterStatus;
import dev.tiller.protocol.wire.InitCluster;
import dev.tiller.protocol.wire.LookupQueue;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.Call;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Principal;
import dev.tiller.shard.ShardContext;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The real controller and agents on a virtual clock, over fake replication and a modelled load. */
final class FakeCluster {
  static final List<String> SEED_ADDRESSES =
      List.of("broker1:7400", "broker2:7400", "broker3:7400");

  final ManualEventLoop loop = new ManualEventLoop();
  final TimedLoop controllerLoop = new TimedLoop(loop);
  final InMemoryNetwork network = new InMemoryNetwork();
  final RandomGenerator random = new SplittableRandom(1);
  private final RandomGenerator ticketRandom = new SplittableRandom(2);
  final ControlSettings settings;
  final List<FakeBroker> brokers = new ArrayList<>();
  final Map<Integer, FakeBroker> brokersById = new HashMap<>();
  final Map<Integer, FakeShard> shards = new TreeMap<>();
  boolean movesPaused;
  Executor planningExecutor = controllerLoop::runInstantly;
  SplitResult splitResult = SplitResult.APPLIED;

  /** Returns true for a call between brokers that it takes over. */
  Predicate<Call> interceptor = call -> false;

  Consumer<Request.Builder> onShardRequest = request -> {};
  InMemoryRowStore controllerStore;
  long frameCount;
  long frameBytes;
  final MeterRegistry meters = new SimpleMeterRegistry();
  private final NavigableMap<Long, Double> operationsPerSByKey = new TreeMap<>();
  private final Deque<RecordingCall> controllerCalls = new ArrayDeque<>();
  private final int zoneCount;
  private ControllerService controller;

  FakeCluster(ControlSettings settings, int zoneCount) {
    this.settings = settings;
    this.zoneCount = zoneCount;
  }

  static FakeCluster startCluster(int brokerCount, int zoneCount) {
    return startCluster(ControlSettings.DEFAULT, brokerCount, zoneCount);
  }

  static FakeCluster startCluster(ControlSettings settings, int brokerCount, int zoneCount) {
    FakeCluster cluster = new FakeCluster(settings, zoneCount);
    cluster.addBrokers(brokerCount);
    assertThat(cluster.initialize(cluster.brokers, 0).getFailure().getDetail()).isEmpty();
    cluster.loop.advanceMs(1000);
    return cluster;
  }

  void addBrokers(int count) {
    for (int index = 0; index < count; index++) {
      FakeBroker broker =
          new FakeBroker(
              this, "broker" + (brokers.size() + 1) + ":7400", "zone" + brokers.size() % zoneCount);
      brokers.add(broker);
      broker.startProcess();
    }
  }

  FakeBroker getBroker(int brokerId) {
    return brokersById.get(brokerId);
  }

  static AgentRequest.Builder createInitRequest(List<FakeBroker> members, int replicaCount) {
    return AgentRequest.newBuilder()
        .setInitCluster(
            InitCluster.newBuilder()
                .addAllBrokerAddresses(members.stream().map(broker -> broker.address).toList())
                .setReplicaCount(replicaCount));
  }

  Response initialize(List<FakeBroker> members, int replicaCount) {
    return callAgent(members.get(0), createInitRequest(members, replicaCount));
  }

  RecordingCall startCall(FakeBroker broker, Request.Builder request, Principal principal) {
    RecordingCall call = new RecordingCall(request.build(), principal);
    broker.onCall(call);
    return call;
  }

  Response awaitResponse(RecordingCall call) {
    loop.runUntilIdle();
    for (int elapsedMs = 0; elapsedMs < 10_000 && !call.isEnded(); elapsedMs++) {
      loop.advanceMs(1);
    }
    return call.getFinalResponse();
  }

  Response callAgent(FakeBroker broker, AgentRequest.Builder request) {
    return awaitResponse(
        startCall(broker, Request.newBuilder().setAgent(request), TestPrincipal.ADMIN));
  }

  RecordingCall startControllerCall(ControllerRequest.Builder request, Principal principal) {
    RecordingCall call = startControllerAttempt(request, Ticket.getDefaultInstance(), principal);
    loop.runUntilIdle();
    return call.isEnded() && call.getFinalResponse().getFailure().hasTicket()
        ? startControllerAttempt(
            request, call.getFinalResponse().getFailure().getTicket(), principal)
        : call;
  }

  /** Unlike {@link #startControllerCall}, it does not repeat the request with a fresh ticket. */
  RecordingCall startControllerAttempt(
      ControllerRequest.Builder request, Ticket ticket, Principal principal) {
    return startCall(
        getBroker(shards.get(0).leaderId),
        Request.newBuilder().setController(request).setTicket(ticket),
        principal);
  }

  Response callController(ControllerRequest.Builder request) {
    return awaitResponse(startControllerCall(request, TestPrincipal.ADMIN));
  }

  /** Calls the controller and requires success. */
  ControllerResponse executeRequest(ControllerRequest.Builder request) {
    Response response = callController(request);
    assertThat(response.getFailure().getDetail()).isEmpty();
    return response.getController();
  }

  static ControllerRequest.Builder createPutRequest(String name, QueueChanges.Builder changes) {
    return ControllerRequest.newBuilder()
        .setPutQueue(PutQueue.newBuilder().setName(name).setChanges(changes));
  }

  static ControllerRequest.Builder createDeleteRequest(String name, int queueId) {
    return ControllerRequest.newBuilder()
        .setDeleteQueue(DeleteQueue.newBuilder().setName(name).setQueueId(queueId));
  }

  static ControllerRequest.Builder createDrainRequest(int brokerId) {
    return ControllerRequest.newBuilder()
        .setDrainBroker(DrainBroker.newBuilder().setBrokerId(brokerId));
  }

  int createQueue(String name) {
    return executeRequest(createPutRequest(name, QueueChanges.newBuilder()))
        .getQueue()
        .getQueue()
        .getQueueId();
  }

  Response lookUpQueue(FakeBroker broker, String name) {
    return awaitResponse(
        startCall(
            broker,
            Request.newBuilder().setLookupQueue(LookupQueue.newBuilder().setName(name)),
            TestPrincipal.ADMIN));
  }

  ClusterReport getStatus() {
    return executeRequest(
            ControllerRequest.newBuilder()
                .setGetClusterStatus(GetClusterStatus.getDefaultInstance()))
        .getClusterReport();
  }

  /** Returns how many moves, splits and leadership transfers the controller has started. */
  double countActions() {
    return meters.getMeters().stream().mapToDouble(meter -> ((Counter) meter).count()).sum();
  }

  /** Returns the highest load of the running brokers as a multiple of their mean. */
  double computePeakRatio(ToDoubleFunction<FakeBroker> load) {
    var statistics =
        brokers.stream().filter(broker -> broker.running).mapToDouble(load).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }

  /** Draws speeds that differ by up to a factor of two, for a mean utilization at a leader load. */
  void setUnequalSpeeds(double meanLeaderLoad, double meanUtilization) {
    double meanSpeed = meanLeaderLoad * (1 + 2 * FakeBroker.FOLLOWER_COST) / meanUtilization;
    brokers.forEach(
        broker -> broker.machine.maxOperationsPerS = meanSpeed * random.nextDouble(2, 4) / 3);
  }

  double computeMaxUtilization() {
    return brokers.stream().mapToDouble(broker -> broker.machine.utilization).max().orElseThrow();
  }

  /** Adds load to queues whose shares follow Zipf's law. */
  void addZipfLoad(int queueCount, double operationsPerS) {
    double harmonicSum = IntStream.rangeClosed(1, queueCount).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 1; rank <= queueCount; rank++) {
      double queueLoad = operationsPerS / rank / harmonicSum;
      putQueueLoad(RouteKeys.toQueueId(rank + 1), queueLoad, 1 + (int) (queueLoad / 50));
    }
    shards.values().forEach(this::updateLoad);
  }

  void addQueueLoad(int queueId, double operationsPerS, int keyCount) {
    putQueueLoad(queueId, operationsPerS, keyCount);
    shards.values().forEach(this::updateLoad);
  }

  void putQueueLoad(int queueId, double operationsPerS, int keyCount) {
    for (long index = 0; index < keyCount; index++) {
      operationsPerSByKey.put(
          RouteKeys.ofHash(queueId, (int) ((index << 32) / keyCount)), operationsPerS / keyCount);
    }
  }

  void updateLoad(FakeShard shard) {
    shard.operationsPerS =
        operationsPerSByKey.subMap(shard.range.start(), shard.range.end()).values().stream()
            .mapToDouble(Double::doubleValue)
            .sum();
  }

  void countFrame(int byteCount) {
    frameCount++;
    frameBytes += Integer.BYTES + byteCount;
  }

  void onControllerCall(FakeBroker broker, Call call) {
    FakeShard shard = broker.replicas.get(0);
    if (shard == null || shard.leaderId != broker.brokerId) {
      call.fail(
          Failure.newBuilder()
              .setCode(FailureCode.NOT_LEADER)
              .setLeaderId(shard == null ? 0 : shard.leaderId)
              .build());
      return;
    }
    while (!controllerCalls.isEmpty() && controllerCalls.getFirst().isEnded()) {
      controllerCalls.removeFirst();
    }
    controllerCalls.add((RecordingCall) call);
    controllerLoop.runTask(() -> controller.onCall(call));
  }

  boolean isUsable(FakeShard shard, int brokerId) {
    return shard.holderIds.contains(brokerId) && getBroker(brokerId).running;
  }

  void electLeader(FakeShard shard) {
    List<Integer> usableIds = shard.voterIds.stream().filter(id -> isUsable(shard, id)).toList();
    if (shard.term == 0) {
      return;
    }
    if (usableIds.size() <= shard.voterIds.size() / 2) {
      setLeader(shard, 0);
    } else if (!usableIds.contains(shard.leaderId)) {
      setLeader(shard, usableIds.get(random.nextInt(usableIds.size())));
    }
  }

  void setLeader(FakeShard shard, int leaderId) {
    shard.leaderId = leaderId;
    shard.term++;
    if (shard.shardId != RouteKeys.CONTROLLER_SHARD_ID) {
      return;
    }
    if (controller != null) {
      controller.stop();
      controllerStore.stop();
      controllerCalls.forEach(call -> call.fail(FailureCode.OUTCOME_UNKNOWN, "leadership ended"));
    }
    if (leaderId != 0) {
      controllerStore = new InMemoryRowStore(controllerLoop, shard.rows);
      controller =
          new ControllerService(
              new ShardContext(0, shard.range, controllerStore, controllerLoop),
              this::callShard,
              task -> planningExecutor.execute(task),
              ticketRandom,
              settings,
              meters);
    }
  }

  private void callShard(long routeKey, Request.Builder request, ResponseHandler handler) {
    onShardRequest.accept(request);
    handler.onResponse(
        shards.values().stream()
            .filter(shard -> shard.range.contains(routeKey) && shard.leaderId != 0)
            .max(Comparator.comparingLong(shard -> shard.rangeVersion))
            .map(shard -> shard.handleRequest(request.build()))
            .orElse(Failures.createResponse(FailureCode.NOT_LEADER, "the shard has no leader"))
            .build());
  }

  void finishMove(FakeShard shard, List<Integer> voterIds) {
    if (shard.targetVoterIds.equals(voterIds)
        && (!movesPaused || shard.getLearnerIds().isEmpty())
        && shard.getLearnerIds().stream().allMatch(id -> getBroker(id).running)) {
      shard.getLearnerIds().forEach(id -> getBroker(id).addReplica(shard));
      shard.voterIds = voterIds;
      shard.targetVoterIds = List.of();
      shard.membershipIndex++;
      electLeader(shard);
    }
  }

  SplitResult splitShard(FakeShard parent, int firstChildShardId, SplitPoint point) {
    KeyRange range = parent.range;
    List<Long> splitKeys = List.of(range.start() + (range.end() - range.start()) / 2);
    if (point instanceof SplitPoint.AtKeys atKeys) {
      splitKeys = atKeys.routeKeys();
    } else if (point instanceof SplitPoint.ByLoad) {
      splitKeys = chooseSplitKeys(parent, point.partCount());
    }
    if (splitKeys.isEmpty()
        || splitKeys.stream().anyMatch(key -> key <= range.start() || key >= range.end())) {
      return SplitResult.INDIVISIBLE;
    }
    if (splitResult == SplitResult.APPLIED) {
      parent.waitingSendCount = 0;
      parent.storedBytes /= splitKeys.size() + 1;
      for (int index = splitKeys.size() - 1; index >= 0; index--) {
        addChild(parent, firstChildShardId + index, splitKeys.get(index));
      }
    }
    return splitResult;
  }

  private void addChild(FakeShard parent, int childShardId, long splitKey) {
    KeyRange range = parent.range;
    FakeShard child =
        new FakeShard(childShardId, new KeyRange(splitKey, range.end()), parent.voterIds);
    assertThat(shards.put(childShardId, child)).isNull();
    parent.range = new KeyRange(range.start(), splitKey);
    child.storedBytes = parent.storedBytes;
    child.rangeVersion = parent.rangeVersion;
    parent.voterIds.forEach(id -> getBroker(id).addReplica(child));
    setLeader(child, parent.leaderId);
    updateLoad(parent);
    updateLoad(child);
  }

  private List<Long> chooseSplitKeys(FakeShard shard, int partCount) {
    List<Long> splitKeys = new ArrayList<>();
    double lowerLoad = 0;
    for (Map.Entry<Long, Double> entry :
        operationsPerSByKey.subMap(shard.range.start(), shard.range.end()).entrySet()) {
      int partIndex = splitKeys.size() + 1;
      if (lowerLoad > 0
          && partIndex < partCount
          && lowerLoad + entry.getValue() > shard.operationsPerS * partIndex / partCount) {
        splitKeys.add(entry.getKey());
      }
      lowerLoad += entry.getValue();
    }
    return splitKeys;
  }
}
