package dev.tiller.broker.request;

import dev.tiller.broker.connection.ClientResources;
import dev.tiller.broker.connection.FrameReceiver;
import dev.tiller.broker.security.BuiltInPrincipal;
import dev.tiller.protocol.FrameSpacing;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.ForwardedRequest;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.replication.ReplicaHost;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Principal;
import dev.tiller.shard.ShardService;
import dev.tiller.transport.Connection;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes each request to the loop and the service that handle it. Shared by all loops. */
public final class RequestDispatcher {
  /** The broker settings of the same names. */
  public record Settings(
      FrameSpacing frameSpacing, long maxPendingSendBytes, long maxPendingCommitBytes) {}

  private final List<EventLoop> eventLoops;
  private final List<BrokerLoop> loops;
  private final List<LeaderChangeWatchers> watchersByLoop;
  private final List<DelayedRefusals> refusalsByLoop;
  private final List<RevocationMonitor> revocationMonitorsByLoop;
  private final BrokerLoop controlLoop;
  private final ReplicaHost host;
  private final Catalog catalog;
  private final Consumer<Call> brokerCallHandler;
  private final RequestForwarder forwarder;
  private final ByteBudget sendBudget;
  private final ByteBudget commitBudget;
  private final FrameSpacing frameSpacing;
  private final ClientResources resources;

  /**
   * Creates a dispatcher.
   *
   * @param brokerCallHandler handles, on {@code controlEventLoop}, the requests that any broker
   *     answers
   */
  public RequestDispatcher(
      List<EventLoop> shardLoops,
      EventLoop controlEventLoop,
      ReplicaHost host,
      Consumer<Call> brokerCallHandler,
      RequestForwarder forwarder,
      LeaderChangeLog leaderChanges,
      Catalog catalog,
      Settings settings,
      ClientResources resources,
      MeterRegistry meters) {
    this.resources = resources;
    frameSpacing = settings.frameSpacing();
    eventLoops =
        Stream.concat(shardLoops.stream(), Stream.of(controlEventLoop)).distinct().toList();
    this.host = host;
    this.catalog = catalog;
    this.forwarder = forwarder;
    this.brokerCallHandler = brokerCallHandler;
    loops =
        IntStream.range(0, eventLoops.size())
            .mapToObj(index -> new BrokerLoop(index, eventLoops))
            .toList();
    watchersByLoop =
        eventLoops.stream()
            .map(loop -> new LeaderChangeWatchers(loop, leaderChanges, catalog))
            .toList();
    refusalsByLoop = eventLoops.stream().map(loop -> new DelayedRefusals(loop, host)).toList();
    revocationMonitorsByLoop = eventLoops.stream().map(RevocationMonitor::new).toList();
    controlLoop = loops.get(eventLoops.indexOf(controlEventLoop));
    sendBudget =
        new ByteBudget(settings.maxPendingSendBytes(), meters.counter("tiller.sends.overloaded"));
    commitBudget =
        new ByteBudget(
            settings.maxPendingCommitBytes(), meters.counter("tiller.commits.overloaded"));
  }

  /** Starts to serve an authenticated connection. Call it on the connection's loop. */
  public FrameReceiver acceptConnection(Connection connection, Principal principal) {
    BrokerLoop loop = getBrokerLoop(connection.getLoop());
    RequestConnection accepted =
        new RequestConnection(connection, loop, principal, this, resources);
    if (!(principal instanceof BuiltInPrincipal)) {
      getRevocationMonitor(loop).addConnection(accepted);
    }
    return accepted;
  }

  RevocationMonitor getRevocationMonitor(BrokerLoop loop) {
    return revocationMonitorsByLoop.get(loop.getIndex());
  }

  List<BrokerLoop> getLoops() {
    return loops;
  }

  FrameSpacing getFrameSpacing() {
    return frameSpacing;
  }

  /** Returns null for a request that is small, or that a window of its sender bounds. */
  @Nullable ByteBudget findBudget(RequestBody body) {
    if (body instanceof CommitView commit) {
      return commit.outputs().isEmpty() && commit.state() == null ? null : commitBudget;
    }
    return body instanceof SendView ? sendBudget : null;
  }

  /** Call it on the loop of the call's connection. */
  void dispatchCall(ConnectionCall call) {
    if (call.getBody() instanceof ForwardedRequest forwarded) {
      forwarder.forwardCall(call, forwarded);
      return;
    }
    if (call.getBody() instanceof CommitView commit && commit.hasQueueNames()) {
      call.replaceBody(commit.resolveQueueNames(name -> findQueueId(name, call.getPrincipal())));
    }
    if (!(call.getBody() instanceof ProtobufRequest protobuf)) {
      dispatchShardCall(call);
      return;
    }
    switch (protobuf.request().getBodyCase()) {
      case PING -> call.respond(Responses.EMPTY);
      case WATCH_LEADER_CHANGES -> watchersByLoop.get(call.getLoop().getIndex()).addCall(call);
      case BODY_NOT_SET -> call.fail(FailureCode.INVALID_REQUEST, "the request has no known body");
      case GET_ROUTING, LOOKUP_QUEUE, GET_METRICS, AGENT ->
          call.moveToLoop(controlLoop, () -> brokerCallHandler.accept(call));
      default -> dispatchShardCall(call);
    }
  }

  /**
   * A shard refuses a new commit with the missing ID, and the worker then looks the name up at the
   * controller. A caller without a right on the queue must not learn whether it exists.
   */
  private int findQueueId(String name, Principal principal) {
    QueueDescriptor queue = principal.canSeeQueue(name) ? catalog.findQueueByName(name) : null;
    return queue == null ? RouteKeys.MISSING_QUEUE_ID : queue.getQueueId();
  }

  private void dispatchShardCall(ConnectionCall call) {
    call.moveToLoop(getBrokerLoop(host.getLoop(call.getShardId())), () -> handleShardCall(call));
  }

  private void handleShardCall(ConnectionCall call) {
    int shardId = call.getShardId();
    DelayedRefusals refusals = refusalsByLoop.get(call.getLoop().getIndex());
    ShardService service =
        refusals.hasCalls(shardId)
            ? null
            : host.findService(call.getLoop().getEventLoop(), shardId);
    if (service != null) {
      service.onCall(call);
    } else {
      refusals.refuseCall(call);
    }
  }

  private BrokerLoop getBrokerLoop(EventLoop eventLoop) {
    return loops.get(eventLoops.indexOf(eventLoop));
  }
}
