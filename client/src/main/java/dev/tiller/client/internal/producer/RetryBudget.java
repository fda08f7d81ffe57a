package dev.tiller.client.internal.producer;

import dev.tiller.protocol.routing.RoutingTable;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Limits the retries of all of a client's sessions at each shard. Backoff alone bounds the retries
 * of one session, but sessions accumulate while a shard is overloaded, and their retries then keep
 * it overloaded. Beyond a burst, retries follow the shard's successes. Owned by the loop.
 */
public final class RetryBudget {
  /** A session's retry. */
  interface Retry {
    /** Returns false, and so costs no token, if the session has nothing left to send. */
    boolean tryResend();
  }

  static final int MAX_TOKEN_COUNT = 256;
  static final int REFILL_INTERVAL_MS = 20;

  /** Above 1, so that retries accelerate exponentially once the shard has recovered. */
  static final int TOKENS_PER_SUCCESS = 2;

  private final EventLoop loop;
  private final RoutingTable table;

  /** Holds only the buckets that are not full. */
  private final Map<Integer, TokenBucket> bucketsByShard = new HashMap<>();

  public RetryBudget(EventLoop loop, RoutingTable table) {
    this.loop = loop;
    this.table = table;
  }

  /** Runs {@code retry}, possibly inline, after the earlier retries at the same shard. */
  void submitRetry(long routeKey, Retry retry) {
    ShardLocation shard = table.findShard(routeKey);
    if (shard == null) {
      // The router refuses the retry without a request to any shard.
      retry.tryResend();
      return;
    }
    TokenBucket bucket = bucketsByShard.computeIfAbsent(shard.getShardId(), TokenBucket::new);
    bucket.waitingRetries.add(retry);
    bucket.addTokens(0);
  }

  void recordSuccess(long routeKey) {
    ShardLocation shard = bucketsByShard.isEmpty() ? null : table.findShard(routeKey);
    TokenBucket bucket = shard == null ? null : bucketsByShard.get(shard.getShardId());
    if (bucket != null) {
      bucket.addTokens(TOKENS_PER_SUCCESS);
    }
  }

  private final class TokenBucket {
    /** At most one per session. */
    final Queue<Retry> waitingRetries = new ArrayDeque<>();

    private final int shardId;
    private int tokenCount = MAX_TOKEN_COUNT;

    TokenBucket(int shardId) {
      this.shardId = shardId;
      loop.schedule(REFILL_INTERVAL_MS, this::refillTokens);
    }

    void addTokens(int count) {
      tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + count);
      while (tokenCount > 0 && !waitingRetries.isEmpty()) {
        if (waitingRetries.remove().tryResend()) {
          tokenCount--;
        }
      }
    }

    private void refillTokens() {
      addTokens(1);
      if (tokenCount == MAX_TOKEN_COUNT) {
        bucketsByShard.remove(shardId);
      } else {
        loop.schedule(REFILL_INTERVAL_MS, this::refillTokens);
      }
    }
  }
}
