package dev.tiller.shard;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a late copy of a request from undoing a later write. A write runs only with a {@link
 * Ticket} that was issued after the last write to its object. Otherwise its answer is a fresh
 * ticket, which only a caller that still waits can use. It is owned by one leader's service, so a
 * new leader accepts no earlier ticket.
 *
 * @param <K> identifies an object
 */
public final class TicketIssuer<K> {
  /** Limits how late an abandoned request can run if no other write follows it. */
  public static final long VALIDITY_MS = 10_000;

  private static final int MAX_OBJECT_COUNT = 1024;

  private final EventLoop loop;
  private final long issuerId;

  /** The value of {@link #writeCount} after each object's last write, in ascending order. */
  private final Map<K, Long> lastWrites = new LinkedHashMap<>();

  private long writeCount;

  /** Stands for the last write of each object that {@link #lastWrites} lacks. */
  private long lastEvictedWrite;

  /** Creates an issuer. {@code random} must not repeat its output after a restart. */
  public TicketIssuer(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    issuerId = random.nextLong();
  }

  /** Returns a ticket that is now valid for every object. */
  public Ticket issueTicket() {
    return Ticket.newBuilder()
        .setIssuerId(issuerId)
        .setWriteCount(writeCount)
        .setExpiresAtMs(loop.getMonotonicMs() + VALIDITY_MS)
        .build();
  }

  /**
   * Returns the refusal if {@code ticket} is not valid for {@code object}, or null. The check that
   * permits a write must be in the same task as the write.
   */
  public @Nullable Failure checkTicket(Ticket ticket, K object) {
    return checkTicket(ticket, object, 0);
  }

  /** Also refuses a ticket that expires within {@code minRemainingMs}. */
  public @Nullable Failure checkTicket(Ticket ticket, K object, long minRemainingMs) {
    if (ticket.getIssuerId() == issuerId
        && ticket.getWriteCount() >= lastWrites.getOrDefault(object, lastEvictedWrite)
        && ticket.getExpiresAtMs() > loop.getMonotonicMs() + minRemainingMs) {
      return null;
    }
    return Failure.newBuilder()
        .setCode(FailureCode.STALE_TICKET)
        .setDetail("the request has no ticket, or its ticket has expired or precedes another write")
        .setTicket(issueTicket())
        .build();
  }

  /**
   * Invalidates the issued tickets for {@code object}. A write that found nothing to change must
   * call it too, because its caller relies on the value that it confirmed.
   */
  public void recordWrite(K object) {
    lastWrites.remove(object);
    lastWrites.put(object, ++writeCount);
    if (lastWrites.size() > MAX_OBJECT_COUNT) {
      Map.Entry<K, Long> oldest = lastWrites.entrySet().iterator().next();
      lastEvictedWrite = oldest.getValue();
      lastWrites.remove(oldest.getKey());
    }
  }
}
