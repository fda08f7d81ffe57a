package dev.tiller.queue.runtime;

import dev.tiller.protocol.wire.Idempotency;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers the latest attempts of SQS sends that the shards of one loop have refused. The gateway
 * that got a refusal may repeat its request or report the refusal, so no other copy of that attempt
 * may be stored. Owned by the loop.
 */
public final class RefusedAttempts {
  private static final int ENTRY_BYTES = 96;

  private final long maxCount;

  /** Ordered by the time of the first refusal. */
  private final Map<Long, Long> executionIdsByAttemptId = new LinkedHashMap<>();

  RefusedAttempts(long maxBytes) {
    maxCount = maxBytes / ENTRY_BYTES;
  }

  /** Returns whether another execution of the attempt of {@code send} was refused. */
  public boolean isRefusedCopy(Idempotency send) {
    if (send.getAttemptId() == 0) {
      return false;
    }
    Long executionId = executionIdsByAttemptId.get(send.getAttemptId());
    return executionId != null && executionId != send.getExecutionId();
  }

  /**
   * Records the refusal of {@code send}, unless it has no attempt ID or another one is recorded.
   */
  public void recordRefusal(Idempotency send) {
    if (send.getAttemptId() == 0) {
      return;
    }
    executionIdsByAttemptId.putIfAbsent(send.getAttemptId(), send.getExecutionId());
    if (executionIdsByAttemptId.size() > maxCount) {
      executionIdsByAttemptId.remove(executionIdsByAttemptId.keySet().iterator().next());
    }
  }
}
