package dev.tiller.gateway.http;

import dev.tiller.client.TillerClient;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.transport.AddressResolver;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.netty.TlsContexts;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Up to two clients per token, all on one thread. A broker limits memory per connection, so
 * requests with a large body have a client of their own. Thread-safe.
 */
public final class ClientCache implements AutoCloseable {
  private record Key(String token, boolean largeBody) {}

  /** A client and the number of requests that are using it. */
  static final class Entry {
    private final Key key;
    private final TillerClient client;
    private int userCount;

    private Entry(Key key, TillerClient client) {
      this.key = key;
      this.client = client;
    }

    TillerClient getClient() {
      return client;
    }
  }

  /**
   * Beyond this many clients, or their share of the heap, the least recently used idle one is
   * closed.
   */
  private static final int MAX_CLIENT_COUNT = 1024;

  private static final int LARGE_BODY_BYTES = 64 << 10;

  private final ClientLimits limits = ClientLimits.forThisProcess();
  private final ClientGroup clients;
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** The heap of the largest client, which grows with the cluster's routing table. */
  private long clientBytes;

  private volatile long usedBytes;

  /** Creates a cache whose clients do their own lookups. */
  public ClientCache(String brokerAddress, TlsContexts tls, ClientHeap heap) {
    this(brokerAddress, tls, heap, null);
  }

  public ClientCache(
      String brokerAddress, TlsContexts tls, ClientHeap heap, @Nullable AddressResolver resolver) {
    clients =
        new ClientGroup(
            "gateway-client",
            brokerAddress,
            tls,
            heap.createSlots(limits.maxGatewayConnectionCount(), ClientLimits.CONNECTION_BYTES),
            resolver);
    heap.addCache(() -> usedBytes);
  }

  /** Returns the client of {@code token}, which the caller must release. */
  synchronized Entry acquireClient(String token, long bodyBytes) {
    Entry entry =
        entries.computeIfAbsent(
            new Key(token, bodyBytes >= LARGE_BODY_BYTES),
            key -> new Entry(key, clients.createClient(token)));
    entry.userCount++;
    Iterator<Entry> candidates = entries.values().iterator();
    while (isAboveLimit() && candidates.hasNext()) {
      Entry candidate = candidates.next();
      if (candidate.userCount == 0) {
        candidates.remove();
        closeClient(candidate);
      }
    }
    usedBytes = entries.size() * clientBytes;
    return entry;
  }

  /** Releases a client. That of a refused token is not kept, so it displaces no valid one. */
  synchronized void releaseClient(Entry entry, boolean tokenRefused) {
    clientBytes = Math.max(clientBytes, ClientGroup.estimateHeapBytes(entry.client));
    if (--entry.userCount == 0 && tokenRefused) {
      entries.remove(entry.key);
      closeClient(entry);
    }
  }

  @Override
  public void close() {
    clients.close();
  }

  private boolean isAboveLimit() {
    return entries.size() > MAX_CLIENT_COUNT
        || entries.size() * clientBytes > limits.getGatewayCacheBytes();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An idle client has nothing to wait for.
  private static void closeClient(Entry entry) {
    entry.client.closeAsync(Duration.ZERO);
  }
}
