package dev.tiller.transport.netty;

import dev.tiller.transport.AddressResolver;
import dev.tiller.transport.Addresses;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Looks up addresses off the loops, and falls back on the last answer if a lookup fails or is slow.
 * An outdated answer is harmless, because the handshake identifies the broker. Thread-safe.
 */
final class HostResolver implements AddressResolver {
  /** How long a connection waits for a lookup if there is an earlier answer. */
  private static final int LOOKUP_TIMEOUT_MS = 200;

  /** Limits the lookups of {@link #prefetchAddress} to one per address in this time. */
  private static final long PREFETCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Answer(InetSocketAddress target, long receivedAtNanos) {}

  private final Executor executor;
  private final Function<String, InetSocketAddress> blockingLookup;
  private final Map<String, Answer> lastAnswers = new HashMap<>();
  private final Map<String, CompletableFuture<InetSocketAddress>> pendingLookups = new HashMap<>();

  /** {@code blockingLookup} behaves as {@link Addresses#resolve}, and runs on {@code executor}. */
  HostResolver(Executor executor, Function<String, InetSocketAddress> blockingLookup) {
    this.executor = executor;
    this.blockingLookup = blockingLookup;
  }

  /** The result is unresolved if the host never had an answer, and fails if it is malformed. */
  @Override
  public synchronized CompletableFuture<InetSocketAddress> resolveAddress(String address) {
    Answer last = lastAnswers.get(address);
    try {
      CompletableFuture<InetSocketAddress> lookup = getOrStartLookup(address);
      return last == null
          ? lookup
          : lookup
              .thenApply(target -> target.isUnresolved() ? last.target() : target)
              .completeOnTimeout(last.target(), LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (OutOfMemoryError threadLimit) {
      return last == null
          ? CompletableFuture.failedFuture(threadLimit)
          : CompletableFuture.completedFuture(last.target());
    }
  }

  /** Obtains an answer on which a later connection can fall back. */
  @SuppressWarnings("FutureReturnValueIgnored") // A connection reports a failed lookup.
  synchronized void prefetchAddress(String address) {
    Answer last = lastAnswers.get(address);
    if (last == null || System.nanoTime() - last.receivedAtNanos() > PREFETCH_INTERVAL_NANOS) {
      resolveAddress(address);
    }
  }

  private CompletableFuture<InetSocketAddress> getOrStartLookup(String address) {
    pendingLookups.values().removeIf(CompletableFuture::isDone);
    return pendingLookups.computeIfAbsent(
        address, unused -> CompletableFuture.supplyAsync(() -> lookUpAddress(address), executor));
  }

  private InetSocketAddress lookUpAddress(String address) {
    InetSocketAddress target = blockingLookup.apply(address);
    if (!target.isUnresolved()) {
      synchronized (this) {
        lastAnswers.put(address, new Answer(target, System.nanoTime()));
      }
    }
    return target;
  }
}
