package dev.tiller.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.ReadState;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.queue.flow.FlowScheduler;
import dev.tiller.queue.runtime.QueueDependencies;
import dev.tiller.queue.runtime.QueueMemory;
import dev.tiller.queue.runtime.QueueMetrics;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.MockBroker;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Three queue shards on one manual loop, which reach each other through a real router. */
final class TestCluster {
  /** Shares the first shard with {@link #AUDIT}. */
  static final int DISPATCH = 10;

  static final int AUDIT = 11;
  static final int BILLING = 20;

  /** Shares the last shard with the system's dead-letter queue. */
  static final int TRACKING = 30;

  static final QueueServiceSettings.Timing TIMING =
      new QueueServiceSettings.Timing(
          500, 500, 60_000, 120_000, QueueServiceSettings.DEFAULT.timing().splitTimeoutMs(), 5000);

  static final QueueServiceSettings.Prepares PREPARES =
      new QueueServiceSettings.Prepares(200, 1 << 20, 2000);

  /** Sizes at which a few messages need paging and several transfers. */
  static final QueueServiceSettings.Sizes TINY_SIZES =
      new QueueServiceSettings.Sizes(2, 4096, 3, 4096, 1, 256, 1300, 2);

  private static final String ADDRESS = "broker:1";

  final ManualEventLoop loop = new ManualEventLoop();
  final TestCatalog catalog = new TestCatalog();
  final QueueMetrics metrics = new QueueMetrics(new SimpleMeterRegistry());
  final List<TestShard> shards = new ArrayList<>();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final QueueDependencies dependencies;
  private long workerCount;

  /** The halves of a split stop committing after this many batches. */
  long maxBatchesAfterSplit = Long.MAX_VALUE;

  TestCluster() {
    this(QueueServiceSettings.DEFAULT.sizes(), 16 << 20);
  }

  TestCluster(QueueServiceSettings.Sizes sizes, long memoryBytes) {
    this(
        new QueueServiceSettings(TIMING, sizes, PREPARES, QueueServiceSettings.DEFAULT.flow()),
        memoryBytes);
  }

  TestCluster(QueueServiceSettings settings, long memoryBytes) {
    Hello hello = Hello.newBuilder().setFromBroker(true).build();
    ConnectionPool pool = new ConnectionPool(loop, network, () -> hello, RouterSettings.DEFAULT);
    dependencies =
        new QueueDependencies(
            catalog,
            new ShardRouter(pool, List.of(ADDRESS)),
            settings,
            new SplittableRandom(1),
            metrics,
            QueueMemory.createForLoops(memoryBytes, 1).get(0),
            new FlowScheduler(loop, settings.flow()));
    MockBroker.listen(network, loop, ADDRESS, this::onBrokerCall);
    catalog.putQueue(DISPATCH, "dispatch");
    catalog.putQueue(AUDIT, "audit");
    catalog.putQueue(BILLING, "billing");
    catalog.putQueue(TRACKING, "tracking");
    catalog.putQueue(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, Catalog.SYSTEM_DEAD_LETTER_QUEUE);
    addShard(0, RouteKeys.getQueueStart(BILLING));
    addShard(RouteKeys.getQueueStart(BILLING), RouteKeys.getQueueStart(TRACKING));
    addShard(RouteKeys.getQueueStart(TRACKING), RouteKeys.END_KEY);
    shards.forEach(TestShard::startLeader);
  }

  static OutgoingMessage createMessage(int queueId, String key, String body) {
    return OutgoingMessage.newBuilder()
        .setRouteKey(getRouteKey(queueId, key))
        .setKey(ByteString.copyFromUtf8(key))
        .setBody(ByteString.copyFromUtf8(body))
        .build();
  }

  static long getRouteKey(int queueId, String key) {
    return RouteKeys.ofKey(queueId, ByteString.copyFromUtf8(key));
  }

  static FailureCode getFailureCode(RecordingCall call) {
    return call.getFinalResponse().getFailure().getCode();
  }

  /** Returns the shard with the start of a queue. */
  TestShard getShard(int queueId) {
    return findShard(RouteKeys.getQueueStart(queueId));
  }

  TestShard findShard(long routeKey) {
    return shards.stream().filter(shard -> shard.range.contains(routeKey)).findAny().orElseThrow();
  }

  /** Replaces the leader of the shard with the start of a queue, and loses the open transfers. */
  void failOver(int queueId) {
    getShard(queueId).failOver();
    network.resetConnections(ADDRESS);
    loop.runUntilIdle();
  }

  RecordingCall submitRequest(long routeKey, Request.Builder request) {
    return submitRequest(routeKey, request, TestPrincipal.ADMIN);
  }

  /** Repeats the request if it needs a ticket. The method for a {@link RequestBody} does not. */
  RecordingCall submitRequest(long routeKey, Request.Builder request, Principal principal) {
    RecordingCall call = submitRequest(routeKey, ProtobufRequest.of(request), principal);
    if (!call.isEnded() || !call.getFinalResponse().getFailure().hasTicket()) {
      return call;
    }
    Ticket ticket = call.getFinalResponse().getFailure().getTicket();
    return submitRequest(
        routeKey, ProtobufRequest.of(request.clone().setTicket(ticket)), principal);
  }

  RecordingCall submitRequest(long routeKey, RequestBody request, Principal principal) {
    RecordingCall call = new RecordingCall(request, principal);
    findShard(routeKey).service.onCall(call);
    loop.runUntilIdle();
    return call;
  }

  /** Opens an anonymous session on the shard with the start of a queue. */
  TestProducer openProducer(int queueId) {
    return new TestProducer(
        this, SessionId.newBuilder().setRouteKey(RouteKeys.getQueueStart(queueId)));
  }

  TestProducer openProducer(String name) {
    return new TestProducer(
        this, SessionId.newBuilder().setRouteKey(RouteKeys.ofProducerName(name)).setName(name));
  }

  /** Saves messages of one key through a new session. */
  void sendMessages(int queueId, String key, String... bodies) {
    OutgoingMessage[] messages =
        Arrays.stream(bodies)
            .map(body -> createMessage(queueId, key, body))
            .toArray(OutgoingMessage[]::new);
    TestProducer producer =
        new TestProducer(this, SessionId.newBuilder().setRouteKey(getRouteKey(queueId, key)));
    assertThat(producer.send(1, messages).getFinalResponse().hasSend()).isTrue();
  }

  RecordingCall sendIdempotent(OutgoingMessage.Builder... messages) {
    List<MessageView> views =
        Arrays.stream(messages).map(message -> MessageView.copyOf(message.build())).toList();
    return submitRequest(
        messages[0].getRouteKey(),
        new SendView(views, SessionId.getDefaultInstance(), 0, 1, 0),
        TestPrincipal.ADMIN);
  }

  /** Saves one message, whose body is its key, for each of {@code keyCount} keys. */
  void sendToKeys(int queueId, String keyPrefix, int keyCount, long delayMs) {
    OutgoingMessage[] messages =
        IntStream.range(0, keyCount)
            .mapToObj(
                index ->
                    createMessage(queueId, keyPrefix + index, keyPrefix + index).toBuilder()
                        .setDelayMs(delayMs)
                        .build())
            .toArray(OutgoingMessage[]::new);
    assertThat(openProducer(queueId).send(1, messages).getFinalResponse().hasSend()).isTrue();
  }

  /** Subscribes a worker that takes one message per grant. */
  TestWorker subscribeWorker(int queueId, int credit) {
    return subscribeWorker(Subscribe.newBuilder().addQueueIds(queueId).setCredit(credit));
  }

  TestWorker subscribeWorker(Subscribe.Builder request) {
    return new TestWorker(this, request.setWorkerId(++workerCount), TestPrincipal.ADMIN);
  }

  RecordingCall readState(int queueId, String key) {
    long routeKey = getRouteKey(queueId, key);
    ReadState.Builder request =
        ReadState.newBuilder().setRouteKey(routeKey).setKey(ByteString.copyFromUtf8(key));
    return submitRequest(routeKey, Request.newBuilder().setReadState(request));
  }

  /**
   * Follows the cursor from {@code routeKey}, and merges the pages or returns the first failure.
   */
  Response callAdmin(long routeKey, ShardAdminRequest.Builder request) {
    ShardAdminResponse.Builder merged = ShardAdminResponse.newBuilder();
    merged.getNextCursorBuilder().setRouteKey(routeKey);
    while (merged.hasNextCursor()) {
      request.setCursor(merged.getNextCursor());
      Response response =
          submitRequest(
                  request.getCursor().getRouteKey(), Request.newBuilder().setShardAdmin(request))
              .getFinalResponse();
      if (response.hasFailure()) {
        return response;
      }
      long purgedCount = merged.getPurgedCount() + response.getShardAdmin().getPurgedCount();
      merged.clearNextCursor().mergeFrom(response.getShardAdmin()).setPurgedCount(purgedCount);
    }
    return Response.newBuilder().setShardAdmin(merged).build();
  }

  /** Returns the sum of one statistic of a queue over its shards. */
  long sumStatistic(int queueId, ToLongFunction<ShardQueueStats> statistic) {
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder()
            .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(queueId));
    return callAdmin(0, request).getShardAdmin().getQueueStatsList().stream()
        .mapToLong(statistic)
        .sum();
  }

  /** Tries to split a shard, and returns whether its service agreed. */
  boolean splitShard(long... splitKeys) {
    loop.runUntilIdle();
    TestShard parent = findShard(splitKeys[0]);
    List<Boolean> results = new ArrayList<>();
    parent.service.prepareSplit(Longs.asList(splitKeys), results::add);
    do {
      loop.advanceMs(1);
    } while (results.isEmpty());
    if (results.get(0)) {
      parent.stopLeader();
      List<TestShard> parts = new ArrayList<>(List.of(parent));
      for (long splitKey : Lists.reverse(Longs.asList(splitKeys))) {
        TestShard child = addShard(splitKey, parent.range.end());
        parent.range = new KeyRange(parent.range.start(), splitKey);
        child.rows.putAll(parent.rows);
        parts.add(child);
      }
      for (TestShard shard : parts) {
        shard.rows.keySet().removeIf(key -> !shard.range.contains(key.routeKey()));
        shard.startLeader();
        shard.pauseCommitsAfter(maxBatchesAfterSplit);
      }
      network.resetConnections(ADDRESS);
      loop.runUntilIdle();
    }
    return results.get(0);
  }

  private TestShard addShard(long startKey, long endKey) {
    shards.add(
        new TestShard(shards.size() + 1, new KeyRange(startKey, endKey), loop, dependencies));
    return shards.get(shards.size() - 1);
  }

  private void onBrokerCall(Call call) {
    if (!call.getBody().isBetweenShards()) {
      call.respond(Response.newBuilder().setRouting(createRouting()));
      return;
    }
    TestShard shard = shards.get(call.getShardId() - 1);
    if (shard.transferInterceptor != null) {
      shard.transferInterceptor.accept(call);
    } else {
      shard.service.onCall(call);
    }
  }

  private Routing.Builder createRouting() {
    Routing.Builder routing = Routing.newBuilder();
    routing.addBrokersBuilder().setBrokerId(1).setAddress(ADDRESS);
    for (TestShard shard : shards) {
      routing
          .addShardsBuilder()
          .setShardId(shard.shardId)
          .setStartKey(shard.range.start())
          .setEndKey(shard.range.end())
          .addReplicaIds(1);
    }
    return routing;
  }
}
