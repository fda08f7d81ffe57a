package dev.tiller.gateway.http;

import dev.tiller.client.TillerClient;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.DefaultClient;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final Logger LOG = LoggerFactory.getLogger(ClientCache.class);

  private final ClientSettings settings;
  private final NettyTransport transport;
  private final SecureRandom seeds = new SecureRandom();
  private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  public ClientCache(String brokerAddress, TlsContexts tls) {
    settings = ClientSettings.createDefault(List.of(brokerAddress));
    transport =
        new NettyTransport(
            "gateway-client", 1, tls, error -> LOG.error("A client task failed", error));
  }

  /** Returns the client of {@code token}, which the caller must release. */
  synchronized Entry acquireClient(String token) {
    Entry entry = entries.computeIfAbsent(token, this::createEntry);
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
    transport.close();
  }

  private Entry createEntry(String token) {
    ClientEnvironment environment =
        new ClientEnvironment(
            transport.getLoops().get(0),
            transport,
            new SplittableRandom(seeds.nextLong()),
            Runnable::run,
            transport::isLoopThread,
            () -> {});
    return new Entry(token, new DefaultClient(environment, settings.withToken(token)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An idle client has nothing to wait for.
  private static void closeClient(Entry entry) {
    entry.client.closeAsync(Duration.ZERO);
  }
}
