package dev.tiller.simulator.network;

import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.replication.peer.PeerFrame;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.runtime.SimulatedThread;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * TCP between simulated hosts. A partition holds frames back, so they arrive late unless their
 * connection is reset first.
 */
public final class SimulatedNetwork implements Network {
  /** The longest delay of a disturbed frame, which occupies its link's buffer until it arrives. */
  public static final int MAX_FRAME_DELAY_MS = 2000;

  private record Binding(List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {}

  /** A request in transit. Its {@code body} is on the heap. */
  public record SentRequest(String sourceHost, String targetHost, int shardId, RequestBody body) {}

  /** One direction between two hosts. */
  static final class Path {
    private final String sourceHost;
    private final String targetHost;
    private final boolean loopback;
    private long blockedUntilNanos;

    /** A shorter block does not release the frames that an earlier one holds. */
    private long maxBlockedUntilNanos;

    Path(String sourceHost, String targetHost) {
      this.sourceHost = sourceHost;
      this.targetHost = targetHost;
      loopback = sourceHost.equals(targetHost);
    }
  }

  private final Scheduler scheduler;
  private final LinkModel links;
  private final Map<String, Binding> bindings = new HashMap<>();
  private final Map<List<String>, Path> paths = new HashMap<>();
  private final Set<Endpoint> openEndpoints = new LinkedHashSet<>();
  private final Map<String, Integer> sendDelaysMs = new HashMap<>();
  private final Set<String> refusingHosts = new HashSet<>();
  private final Map<SimulatedProcess, Consumer<Routing>> routingListeners = new HashMap<>();
  private ToIntFunction<RequestBody> transferListener = request -> 0;
  private @Nullable FrameCounts frameCounts;
  private @Nullable Consumer<SentRequest> requestListener;
  private @Nullable Consumer<PeerFrame> replicationListener;
  private Predicate<RequestBody> shouldHoldRequest = request -> false;
  private long requestHoldEndMs;
  private @Nullable ToIntFunction<RequestBody> requestDelayFunction;
  private int connectDelayMs;
  private double frameFaultProbability;
  private boolean decodingRequests = true;

  public SimulatedNetwork(Scheduler scheduler) {
    this(scheduler, new RandomLinks(scheduler));
  }

  public SimulatedNetwork(Scheduler scheduler, LinkModel links) {
    this.scheduler = scheduler;
    this.links = links;
  }

  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    SimulatedThread thread = (SimulatedThread) loop;
    String host = address.substring(0, address.indexOf(':'));
    Endpoint client = openEndpoint(thread, host, unused -> handler);
    client.delayTransmissions(connectDelayMs);
    client.transmit(() -> acceptConnection(client, address));
    return client;
  }

  @Override
  public Listener listen(
      String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
    bindings.put(address, new Binding(loops, acceptor));
    return () -> bindings.remove(address);
  }

  /** Holds back what {@code sourceHost} sends to {@code targetHost}. */
  public void blockPath(String sourceHost, String targetHost, long durationMs) {
    Path path = getPath(sourceHost, targetHost);
    path.blockedUntilNanos = scheduler.getNowNanos() + durationMs * Scheduler.NANOS_PER_MS;
    path.maxBlockedUntilNanos = Math.max(path.maxBlockedUntilNanos, path.blockedUntilNanos);
  }

  public boolean isPathBlocked(String sourceHost, String targetHost) {
    return !sourceHost.equals(targetHost)
        && scheduler.getNowNanos() < getPath(sourceHost, targetHost).maxBlockedUntilNanos;
  }

  public boolean isRefusingConnections(String host) {
    return refusingHosts.contains(host);
  }

  /** Resets and refuses the connections to {@code host}. Those that it opens keep working. */
  public void refuseConnections(String host, long durationMs) {
    refusingHosts.add(host);
    scheduler.scheduleAfterMs(durationMs, () -> refusingHosts.remove(host));
    for (Endpoint endpoint : List.copyOf(openEndpoints)) {
      if (endpoint.isAccepted() && endpoint.getLoop().getProcess().getHost().equals(host)) {
        endpoint.resetConnection();
      }
    }
  }

  /**
   * Stalls the connection of each request that passes {@code shouldHold}, at most until {@code
   * durationMs} from now. The sender repeats the requests on another connection and continues, so
   * the first copies arrive after later requests.
   */
  public void holdRequests(Predicate<RequestBody> shouldHold, int durationMs) {
    shouldHoldRequest = shouldHold;
    requestHoldEndMs = scheduler.getNowMs() + durationMs;
  }

  /**
   * Delays single requests by the result of {@code delayFunction} in ms, as if their sender had
   * been late. Later requests on the same connection overtake them.
   */
  public void setRequestDelayFunction(ToIntFunction<RequestBody> delayFunction) {
    requestDelayFunction = delayFunction;
  }

  /** Adds the result of {@code delayFunction} to the delays that are already set. */
  public void addRequestDelayFunction(ToIntFunction<RequestBody> delayFunction) {
    ToIntFunction<RequestBody> previous = requestDelayFunction;
    requestDelayFunction =
        previous == null
            ? delayFunction
            : body -> previous.applyAsInt(body) + delayFunction.applyAsInt(body);
  }

  @Nullable ToIntFunction<RequestBody> getRequestDelayFunction() {
    return requestDelayFunction;
  }

  /** Delays the handshake of every further connection. */
  public void setConnectDelayMs(int delayMs) {
    connectDelayMs = delayMs;
  }

  /** Delays everything that {@code host} sends to other hosts from now on. */
  public void setSendDelayMs(String host, int delayMs) {
    sendDelaysMs.put(host, delayMs);
  }

  /** Sets how often a frame is dropped, repeated or delayed, where its protocol must allow that. */
  public void setFrameFaultProbability(double probability) {
    frameFaultProbability = probability;
  }

  /** Sets what sees each request between shards, and returns a delay for its connection in ms. */
  public void setTransferListener(ToIntFunction<RequestBody> listener) {
    transferListener = listener;
  }

  int reportTransfer(RequestBody request) {
    return transferListener.applyAsInt(request);
  }

  /** Sets what sees every further request, or removes it. */
  public void setRequestListener(@Nullable Consumer<SentRequest> listener) {
    requestListener = listener;
  }

  /** Does {@link #setRequestListener}, but keeps the present listener too. */
  public void addRequestListener(Consumer<SentRequest> listener) {
    requestListener = requestListener == null ? listener : requestListener.andThen(listener);
  }

  /** Sets what sees every further replication frame that is not dropped. */
  public void setReplicationListener(Consumer<PeerFrame> listener) {
    replicationListener = listener;
  }

  /** Sets what sees every further routing response that {@code process} receives. */
  public void setRoutingListener(SimulatedProcess process, Consumer<Routing> listener) {
    routingListeners.put(process, listener);
  }

  void reportRouting(SimulatedProcess receiver, SentFrame frame) {
    Consumer<Routing> listener = routingListeners.get(receiver);
    if (listener == null) {
      return;
    }
    for (Object item : frame.decodeItems()) {
      if (item instanceof Response response && response.hasRouting()) {
        listener.accept(response.getRouting());
      }
    }
  }

  /** Adds every further frame to {@code counts}. */
  public void startCounting(FrameCounts counts) {
    frameCounts = counts;
  }

  /** Delivers malformed requests, which otherwise fail the run, to their receiver. */
  public void allowMalformedRequests() {
    decodingRequests = false;
  }

  boolean isDecodingRequests() {
    return decodingRequests;
  }

  /** Resets one connection, which loses its frames in flight. */
  public void resetRandomConnection() {
    if (!openEndpoints.isEmpty()) {
      scheduler.drawElement(List.copyOf(openEndpoints)).resetConnection();
    }
  }

  /** Ends a dead process's connections. After a power loss, a peer learns of it only by sending. */
  public void disconnectProcess(SimulatedProcess process, boolean powerLost) {
    for (Endpoint endpoint : List.copyOf(openEndpoints)) {
      if (endpoint.getLoop().getProcess() != process) {
        continue;
      }
      if (powerLost) {
        endpoint.markClosed();
      } else {
        endpoint.close();
      }
    }
  }

  /** Returns whether a peer of {@code process} has not yet learned that a connection is closed. */
  public boolean hasConnectedPeer(SimulatedProcess process) {
    return openEndpoints.stream().anyMatch(endpoint -> endpoint.isConnectedTo(process));
  }

  void countFrame(Path path, SentFrame frame) {
    if (requestListener != null) {
      for (RequestReader reader = frame.readRequests(); reader.readHeader(); ) {
        requestListener.accept(
            new SentRequest(
                path.sourceHost, path.targetHost, reader.getShardId(), reader.decodeBody()));
      }
    }
    if (replicationListener != null && frame.kind() == SentFrame.Kind.REPLICATION) {
      replicationListener.accept(frame.decodePeerFrame());
    }
    if (frameCounts != null && !path.loopback) {
      frameCounts.countFrame(path.sourceHost, path.targetHost, frame);
    }
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  LinkModel getLinks() {
    return links;
  }

  boolean drawFrameFault() {
    return frameFaultProbability > 0 && scheduler.drawChance(frameFaultProbability);
  }

  /** Returns how long {@code frame} stalls its connection, or 0. */
  int drawRequestHoldMs(SentFrame frame) {
    long remainingMs = requestHoldEndMs - scheduler.getNowMs();
    for (RequestReader reader = frame.readRequests(); remainingMs > 0 && reader.readHeader(); ) {
      if (shouldHoldRequest.test(reader.decodeBody())) {
        scheduler.addCount("fault.held-request", 1);
        return (int) scheduler.getRandom().nextLong(remainingMs);
      }
    }
    return 0;
  }

  long drawArrivalNanos(Path path) {
    int delayMs = path.loopback ? 0 : sendDelaysMs.getOrDefault(path.sourceHost, 0);
    return Math.max(scheduler.getNowNanos(), path.blockedUntilNanos)
        + delayMs * Scheduler.NANOS_PER_MS
        + links.drawLatencyNanos(path.sourceHost, path.targetHost);
  }

  void removeEndpoint(Endpoint endpoint) {
    openEndpoints.remove(endpoint);
  }

  private void acceptConnection(Endpoint client, String address) {
    Binding binding = bindings.get(address);
    if (binding != null) {
      SimulatedThread thread = (SimulatedThread) scheduler.drawElement(binding.loops());
      if (thread.getProcess().isAlive() && !refusingHosts.contains(thread.getProcess().getHost())) {
        client.attachPeer(
            openEndpoint(thread, client.getLoop().getProcess().getHost(), binding.acceptor()));
        return;
      }
    }
    client.markClosed();
  }

  private Endpoint openEndpoint(
      SimulatedThread thread,
      String peerHost,
      Function<Connection, ConnectionHandler> handlerFactory) {
    Endpoint endpoint =
        new Endpoint(
            this, thread, getPath(thread.getProcess().getHost(), peerHost), handlerFactory);
    openEndpoints.add(endpoint);
    return endpoint;
  }

  private Path getPath(String sourceHost, String targetHost) {
    return paths.computeIfAbsent(
        List.of(sourceHost, targetHost), unused -> new Path(sourceHost, targetHost));
  }
}
