package dev.tiller.gateway.http;

import dev.tiller.client.TillerClient;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.netty.TlsContexts;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** One client per token, all on one thread. Thread-safe. */
public final class ClientCache implements AutoCloseable {
  /** A client and the number of requests that are using it. */
  static final class Entry {
    private final String token;
    private final TillerClient client;
    private int userCount;

    private Entry(String token, TillerClient client) {
      this.token = token;
      this.client = client;
    }

    TillerClient getClient() {
      return client;
    }
  }

  /** Beyond this many clients, the least recently used idle one is closed. */
  private static final int MAX_CLIENT_COUNT = 1024;

  private final ClientGroup clients;
  private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  public ClientCache(String brokerAddress, TlsContexts tls) {
    clients =
        new ClientGroup(
            "gateway-client",
            brokerAddress,
            tls,
            ClientLimits.forThisProcess().maxGatewayConnectionCount());
  }

  /** Returns the client of {@code token}, which the caller must release. */
  synchronized Entry acquireClient(String token) {
    Entry entry =
        entries.computeIfAbsent(token, unused -> new Entry(token, clients.createClient(token)));
    entry.userCount++;
    Iterator<Entry> candidates = entries.values().iterator();
    while (entries.size() > MAX_CLIENT_COUNT && candidates.hasNext()) {
      Entry candidate = candidates.next();
      if (candidate.userCount == 0) {
        candidates.remove();
        closeClient(candidate);
      }
    }
    return entry;
  }

  /** Releases a client. That of a refused token is not kept, so it displaces no valid one. */
  synchronized void releaseClient(Entry entry, boolean tokenRefused) {
    if (--entry.userCount == 0 && tokenRefused) {
      entries.remove(entry.token);
      closeClient(entry);
    }
  }

  @Override
  public void close() {
    clients.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An idle client has nothing to wait for.
  private static void closeClient(Entry entry) {
    entry.client.closeAsync(Duration.ZERO);
  }
}
