package dev.tiller.broker.warmup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.controller.metadata.InitialMetadata;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.FrameSpacing;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.BrokerRoute;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.QueueService;
import dev.tiller.queue.flow.FlowScheduler;
import dev.tiller.queue.runtime.QueueDependencies;
import dev.tiller.queue.runtime.QueueMemory;
import dev.tiller.queue.runtime.QueueMetrics;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ShardContext;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the main job through two queue services in memory, so that the JVM loads and compiles the
 * code that only leaders run. A follower never runs that code, and its first leadership would
 * otherwise stall the shard. It shares no state, file or socket with the broker.
 */
public final class LeaderWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmup.class);

  /** Several times HotSpot's first compilation threshold of 200 invocations. */
  private static final int SEND_COUNT = 1000;

  private static final int CONCURRENT_SEND_COUNT = 2;
  private static final int TIMEOUT_SECONDS = 60;
  private static final long MEMORY_BYTES = 16L << 20;
  private static final String ADDRESS = "warm-up";
  private static final MessageContent CONTENT =
      MessageContent.encode(List.of(), ByteString.copyFrom(new byte[1024]));

  /** Each queue has the shard with its own ID. */
  private static final int FIRST_QUEUE_ID = 1;

  private static final int LAST_QUEUE_ID = 2;

  private final EventLoop loop;
  private final CompletableFuture<Void> completion;
  private final Map<Integer, QueueService> services = new HashMap<>();
  private final ShardRouter router;
  private SessionOpened session = SessionOpened.getDefaultInstance();
  private int sendCount;
  private int completedCount;

  private LeaderWarmup(EventLoop loop, CompletableFuture<Void> completion) {
    this.loop = loop;
    this.completion = completion;
    // A starved thread must not be taken for a silent peer.
    int timeoutMs = TIMEOUT_SECONDS * 1000;
    RouterSettings settings =
        new RouterSettings(timeoutMs, timeoutMs, timeoutMs, 1, FrameSpacing.DISABLED);
    Network network = new InProcessNetwork(call -> getService(call.getShardId()).onCall(call));
    router =
        new ShardRouter(
            new ConnectionPool(loop, network, Hello::getDefaultInstance, settings),
            List.of(ADDRESS));
  }

  /** Starts the warm-up on a thread of its own, and logs its outcome. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure costs only latency, and is logged.
  public static void startWarmup() {
    long startNanos = System.nanoTime();
    runTraffic()
        .whenComplete(
            (unused, failure) -> {
              if (failure == null) {
                LOG.info("Warmed up in {} ms", (System.nanoTime() - startNanos) / 1_000_000);
              } else {
                LOG.warn("The warm-up failed, so the first leadership may be slow", failure);
              }
            });
  }

  static CompletableFuture<Void> runTraffic() {
    CompletableFuture<Void> completion =
        new CompletableFuture<Void>().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    NettyTransport transport =
        new NettyTransport("warm-up", 1, TlsContexts.DISABLED, completion::completeExceptionally);
    EventLoop loop = transport.getLoops().get(0);
    loop.execute(() -> new LeaderWarmup(loop, completion).startTraffic());
    return completion.whenCompleteAsync((unused, failure) -> transport.close());
  }

  private void startTraffic() {
    QueueDependencies dependencies =
        new QueueDependencies(
            new FixedCatalog(),
            router,
            QueueServiceSettings.DEFAULT,
            new SecureRandom(),
            new QueueMetrics(new SimpleMeterRegistry()),
            QueueMemory.createForLoops(MEMORY_BYTES, 1).get(0),
            new FlowScheduler(loop, QueueServiceSettings.DEFAULT.flow()));
    startShard(FIRST_QUEUE_ID, dependencies);
    startShard(LAST_QUEUE_ID, dependencies);
    SessionId.Builder sessionId =
        SessionId.newBuilder().setRouteKey(RouteKeys.getQueueStart(FIRST_QUEUE_ID));
    sendRequest(
        FIRST_QUEUE_ID,
        ProtobufRequest.of(
            Request.newBuilder().setOpenSession(OpenSession.newBuilder().setSession(sessionId))),
        response -> {
          session = response.getSessionOpened();
          for (int index = 0; index < CONCURRENT_SEND_COUNT; index++) {
            sendNextMessage();
          }
        });
  }

  private void startShard(int queueId, QueueDependencies dependencies) {
    KeyRange range = new KeyRange(RouteKeys.getQueueStart(queueId), RouteKeys.getQueueEnd(queueId));
    ShardRoute.Builder route =
        ShardRoute.newBuilder()
            .setShardId(queueId)
            .setStartKey(range.start())
            .setEndKey(range.end())
            .addReplicaIds(1);
    router.applyRouting(
        Routing.newBuilder()
            .addBrokers(BrokerRoute.newBuilder().setBrokerId(1).setAddress(ADDRESS))
            .addShards(route)
            .build());
    RowStore store = new VolatileRowStore(loop, () -> getService(queueId));
    services.put(
        queueId, new QueueService(new ShardContext(queueId, range, store, loop), dependencies));
    Subscribe.Builder subscribe =
        Subscribe.newBuilder()
            .setWorkerId(1)
            .addQueueIds(queueId)
            .setCredit(CONCURRENT_SEND_COUNT)
            .setMaxRunLength(1);
    sendRequest(
        queueId, ProtobufRequest.of(Request.newBuilder().setSubscribe(subscribe)), response -> {});
  }

  private void sendNextMessage() {
    SharedBuffer key = SharedBuffer.copyOf(ByteString.copyFromUtf8(Integer.toString(++sendCount)));
    SendView send =
        new SendView(
            createMessages(FIRST_QUEUE_ID, key),
            session.getSession(),
            session.getEpoch(),
            sendCount,
            0);
    sendRequest(FIRST_QUEUE_ID, send, response -> {});
  }

  private void commitGrant(int queueId, GrantView grant) {
    SharedBuffer key = grant.lease().key();
    List<MessageView> outputs =
        queueId == FIRST_QUEUE_ID ? createMessages(LAST_QUEUE_ID, key) : List.of();
    sendRequest(queueId, new SubscriptionUpdate(1, 0, 1, 0, 0, false), response -> {});
    sendRequest(
        queueId,
        new CommitView(outputs, grant.lease(), 0, 1, false, false, key),
        response -> {
          if (queueId == LAST_QUEUE_ID) {
            onMessageCompleted();
          }
        });
  }

  private void onMessageCompleted() {
    if (++completedCount == SEND_COUNT) {
      completion.complete(null);
    } else if (sendCount < SEND_COUNT) {
      sendNextMessage();
    }
  }

  private void sendRequest(int queueId, RequestBody body, Consumer<Response> onSuccess) {
    router.sendToKey(
        RouteKeys.getQueueStart(queueId),
        body,
        new ResponseHandler() {
          @Override
          public void onResponse(Response response) {
            if (response.hasFailure()) {
              throw new IllegalStateException(
                  body + " was refused: " + response.getFailure().getDetail());
            }
            onSuccess.accept(response);
          }

          @Override
          public void onDeliveries(SubscriptionStatus status, List<GrantView> grants) {
            grants.forEach(grant -> commitGrant(queueId, grant));
          }
        });
  }

  private static List<MessageView> createMessages(int queueId, SharedBuffer key) {
    return List.of(new MessageView(RouteKeys.ofKey(queueId, key), 0, key, CONTENT));
  }

  private QueueService getService(int shardId) {
    return requireNonNull(services.get(shardId));
  }

  private static final class FixedCatalog implements Catalog {
    @Override
    public QueueDescriptor findQueue(int queueId) {
      return QueueDescriptor.newBuilder()
          .setQueueId(queueId)
          .setSettings(InitialMetadata.DEFAULT_QUEUE_SETTINGS)
          .build();
    }

    @Override
    public @Nullable QueueDescriptor findQueueByName(String name) {
      return null;
    }

    @Override
    public boolean isDeleted(int queueId) {
      return false;
    }

    @Override
    public boolean hasVersion(long version) {
      return true;
    }

    @Override
    public int getFeatureLevel() {
      return FeatureLevel.MAX;
    }

    @Override
    public long getMinFencingToken() {
      return 0;
    }

    @Override
    public long getDeletionCount() {
      return 0;
    }
  }
}
