package dev.tiller.protocol;

import com.google.protobuf.ByteString;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Route keys: a 31-bit queue ID above a 32-bit hash of the ordering key. The hash is part of the
 * stored and wire formats.
 */
public final class RouteKeys {
  /** The only route key of the controller's shard. Those of queues are never negative. */
  public static final long CONTROLLER_KEY = -1;

  /** The ID of the controller's shard. */
  public static final int CONTROLLER_SHARD_ID = 0;

  /** The exclusive end of the last shard's range. */
  public static final long END_KEY = Long.MAX_VALUE;

  /** The highest queue number. The next one would map to a range that includes {@link #END_KEY}. */
  public static final int MAX_QUEUE_NUMBER = Integer.MAX_VALUE - 1;

  /**
   * Stands for a name that has no queue. Catalogs report it as deleted, so a shard refuses it in a
   * new send or commit, yet can still recognize the retry of one that was stored before the
   * deletion.
   */
  public static final int MISSING_QUEUE_ID = 0;

  private RouteKeys() {}

  /** Returns the ID of the queue with {@code queueNumber}, from 1. Bit reversal spreads the IDs. */
  public static int toQueueId(int queueNumber) {
    return Integer.reverse(queueNumber) >>> 1;
  }

  /** Inverts {@link #toQueueId}. */
  public static int toQueueNumber(int queueId) {
    return Integer.reverse(queueId << 1);
  }

  /** Returns the route key of an ordering key. */
  public static long ofKey(int queueId, ByteString key) {
    return ofKey(queueId, SharedBuffer.copyOf(key));
  }

  /** Returns the route key of an ordering key. */
  public static long ofKey(int queueId, SharedBuffer key) {
    return ofHash(queueId, (int) computeHash(key));
  }

  /** Returns the route key with the given hash, as used for unkeyed messages. */
  public static long ofHash(int queueId, int hash) {
    return getQueueStart(queueId) | Integer.toUnsignedLong(hash);
  }

  /** Returns the route key that selects a named producer's home shard. */
  public static long ofProducerName(String name) {
    return Long.remainderUnsigned(
        computeHash(SharedBuffer.wrap(name.getBytes(StandardCharsets.UTF_8))), END_KEY);
  }

  /** Returns the queue ID within a route key. */
  public static int getQueueId(long routeKey) {
    return (int) (routeKey >> 32);
  }

  /** Returns a queue's lowest route key. */
  public static long getQueueStart(int queueId) {
    return (long) queueId << 32;
  }

  /** Returns the exclusive end of a queue's route keys. */
  public static long getQueueEnd(int queueId) {
    return (queueId + 1L) << 32;
  }

  /** Computes 64-bit FNV-1a, then mixes it so that similar keys spread over a queue's range. */
  private static long computeHash(SharedBuffer bytes) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < bytes.getLength(); index++) {
      hash = (hash ^ (bytes.getByte(index) & 0xff)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    return hash ^ (hash >>> 32);
  }
}
