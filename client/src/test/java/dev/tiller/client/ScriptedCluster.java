package dev.tiller.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.Deliveries;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Request.BodyCase;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.MockBroker;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A client and a mock broker on one manual loop. The broker answers routing, lookups and session
 * requests by itself, and leaves every other request for the test to answer.
 */
final class ScriptedCluster {
  static final int SEND_TIMEOUT_MS = 10_000;
  static final int REQUEST_TIMEOUT_MS = 4000;
  static final int SEND_BUFFER_BYTES = 1 << 20;
  static final int LEASE_MS = 3000;

  /** Queues a and b share shard 1, and queue c is on shard 2. */
  static final int QUEUE_A = 10;

  static final int QUEUE_B = 20;
  static final int QUEUE_C = 30;
  private static final String ADDRESS = "mock:1";

  final ManualEventLoop loop = new ManualEventLoop();
  final Map<String, Integer> queueIds =
      new HashMap<>(Map.of("a", QUEUE_A, "b", QUEUE_B, "c", QUEUE_C));
  final List<SessionId> closedSessions = new ArrayList<>();
  final TillerClient client;

  /** Leaves lookups for the test to answer. */
  boolean manualLookups;

  boolean controllerDown;

  /** Does the same for the deletions of sessions. */
  boolean manualCloses;

  /** Delays each request after the handshake. */
  long roundTripMs;

  private final InMemoryNetwork network = new InMemoryNetwork();
  private final TreeMap<Long, Integer> shardIdsByStartKey =
      new TreeMap<>(Map.of(0L, 1, RouteKeys.getQueueStart(QUEUE_C), 2));
  private final List<Call> calls = new ArrayList<>();
  private Network.Listener listener;
  private long openCount;
  private int lastShardId = shardIdsByStartKey.size();
  private long rangeVersion;

  ScriptedCluster() {
    this(Interceptor.NONE);
  }

  ScriptedCluster(Interceptor interceptor) {
    startBroker();
    client =
        new DefaultClient(
            new ClientEnvironment(
                loop, network, new SplittableRandom(1), loop, () -> true, () -> {}),
            new ClientSettings(
                List.of(ADDRESS),
                "",
                REQUEST_TIMEOUT_MS,
                SEND_TIMEOUT_MS,
                SEND_BUFFER_BYTES,
                0,
                RouterSettings.DEFAULT,
                ClientSettings.Tuning.DEFAULT),
            interceptor);
    loop.runUntilIdle();
  }

  void startBroker() {
    listener = MockBroker.listen(network, loop, ADDRESS, this::onCall);
  }

  void stopBroker() {
    listener.close();
    resetConnections();
  }

  /** Loses every unanswered request, and lets the client reconnect and retry. */
  void resetConnections() {
    loop.runUntilIdle();
    calls.clear();
    network.resetConnections(ADDRESS);
    skipBackoff();
  }

  /** Advances time beyond a reconnect, a routing refresh and a retry. */
  void skipBackoff() {
    loop.advanceMs(3L * RouterSettings.DEFAULT.maxRetryDelayMs());
  }

  /** Adds a shard with the next ID, which starts at a queue. */
  void splitAtQueue(int queueId) {
    splitAtKey(RouteKeys.getQueueStart(queueId));
  }

  void splitAtKey(long routeKey) {
    shardIdsByStartKey.put(routeKey, ++lastShardId);
    skipBackoff();
  }

  /** Merges the shard that starts at a queue into its predecessor. */
  void mergeAtQueue(int queueId) {
    shardIdsByStartKey.remove(RouteKeys.getQueueStart(queueId));
    rangeVersion++;
    skipBackoff();
  }

  /**
   * Removes and returns the requests of one {@link RequestType} or {@link BodyCase} that have
   * arrived.
   */
  List<Call> takeCalls(Enum<?> type) {
    loop.runUntilIdle();
    List<Call> matches =
        calls.stream()
            .filter(
                call -> type == call.getBody().getType() || type == call.getRequest().getBodyCase())
            .toList();
    calls.removeAll(matches);
    return matches;
  }

  Call takeCall(Enum<?> type) {
    List<Call> matches = takeCalls(type);
    assertThat(matches).as("requests of type %s", type).hasSize(1);
    return matches.get(0);
  }

  Map<Integer, Call> takeCallsByShard(Enum<?> type) {
    return takeCalls(type).stream()
        .collect(Collectors.toMap(call -> call.getShardId(), call -> call));
  }

  void acceptCall(Call call) {
    answerCall(call, Response.newBuilder());
  }

  void answerCall(Call call, Response.Builder response) {
    call.respond(response);
    loop.runUntilIdle();
  }

  void refuseCall(Call call, FailureCode code) {
    answerCall(call, Failures.createResponse(code, "scripted"));
  }

  void deliverGrants(Call subscription, int backlog, Grant... grants) {
    PackedForms.sendDeliveries(
        subscription, Deliveries.newBuilder().setBacklog(backlog).addAllGrants(List.of(grants)));
    loop.runUntilIdle();
  }

  void returnCredit(Call subscription, int credit) {
    PackedForms.sendDeliveries(subscription, Deliveries.newBuilder().setReturnedCredit(credit));
    loop.runUntilIdle();
  }

  static Grant createGrant(int queueId, long firstToken, String... bodies) {
    ByteString key = ByteString.copyFromUtf8("key-" + firstToken);
    Grant.Builder grant = Grant.newBuilder().setLeaseMs(LEASE_MS).setAttempt(1);
    grant
        .getLeaseBuilder()
        .setRouteKey(RouteKeys.ofKey(queueId, key))
        .setKey(key)
        .setFirstToken(firstToken)
        .setTokenCount(bodies.length);
    for (String body : bodies) {
      grant.addMessagesBuilder().setBody(ByteString.copyFromUtf8(body));
    }
    return grant.build();
  }

  static List<String> getBodies(List<OutgoingMessage> messages) {
    return messages.stream().map(message -> message.getBody().toStringUtf8()).toList();
  }

  /** Returns the code with which a future has failed, or null if it has not. */
  ErrorCode getErrorCode(CompletableFuture<?> future) {
    loop.runUntilIdle();
    return future
        .handle(
            (result, failure) ->
                failure == null ? null : ((TillerException) Errors.unwrapCause(failure)).getCode())
        .getNow(null);
  }

  private void onCall(Call call) {
    if (roundTripMs == 0) {
      handleCall(call);
    } else {
      loop.schedule(roundTripMs, () -> handleCall(call));
    }
  }

  private void handleCall(Call call) {
    Request request = call.getRequest();
    switch (request.getBodyCase()) {
      case PING -> call.respond(Response.newBuilder());
      case GET_ROUTING -> call.respond(Response.newBuilder().setRouting(createRouting()));
      case LOOKUP_QUEUE -> answerLookup(call, queueIds.get(request.getLookupQueue().getName()));
      case OPEN_SESSION -> answerOpen(call, request.getOpenSession().getSession());
      case CLOSE_SESSION -> answerClose(call, request.getCloseSession().getSession());
      default -> calls.add(call);
    }
  }

  private void answerLookup(Call call, Integer queueId) {
    boolean isCacheOnly = call.getRequest().getLookupQueue().getCacheOnly();
    if (manualLookups && !isCacheOnly) {
      calls.add(call);
    } else if (controllerDown
        && !isCacheOnly
        && (queueId == null || call.getRequest().getLookupQueue().getVerify())) {
      call.fail(FailureCode.UNAVAILABLE, "the controller has no leader");
    } else if (queueId == null) {
      call.fail(FailureCode.QUEUE_NOT_FOUND, "no such queue");
    } else {
      call.respond(
          Response.newBuilder().setQueue(QueueDescriptor.newBuilder().setQueueId(queueId)));
    }
  }

  private void answerClose(Call call, SessionId session) {
    if (manualCloses) {
      calls.add(call);
    } else {
      closedSessions.add(session);
      call.respond(Response.newBuilder());
    }
  }

  private void answerOpen(Call call, SessionId session) {
    openCount++;
    SessionId assigned =
        session.getName().isEmpty() ? session.toBuilder().setNumber(openCount).build() : session;
    call.respond(
        Response.newBuilder()
            .setSessionOpened(
                SessionOpened.newBuilder()
                    .setSession(assigned)
                    .setEpoch(openCount)
                    .setNextSequence(1)));
  }

  private Routing createRouting() {
    Routing.Builder routing = Routing.newBuilder().setFeatureLevel(FeatureLevel.MAX);
    routing.addBrokersBuilder().setBrokerId(1).setAddress(ADDRESS);
    shardIdsByStartKey.forEach(
        (startKey, shardId) ->
            routing
                .addShardsBuilder()
                .setShardId(shardId)
                .setStartKey(startKey)
                .setEndKey(
                    Objects.requireNonNullElse(
                        shardIdsByStartKey.higherKey(startKey), RouteKeys.END_KEY))
                .setRangeVersion(rangeVersion)
                .addReplicaIds(1)
                .setLeaderId(1));
    return routing.build();
  }
}
