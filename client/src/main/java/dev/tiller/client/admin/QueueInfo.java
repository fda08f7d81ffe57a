package dev.tiller.client.admin;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A queue's entry in the catalog. {@link QueueOptions} describes the settings.
 *
 * @param id never reused, not even by a later queue of the same name
 * @param deadLetterQueue null if keys are parked instead
 * @param shardCount the number of shards that the queue spans
 * @param created the call that returned this value created the queue
 */
public record QueueInfo(
    int id,
    String name,
    Duration leaseDuration,
    int maxAttempts,
    Duration retryBackoff,
    Duration maxRetryBackoff,
    Duration maxHoldTime,
    long maxDepth,
    @Nullable String deadLetterQueue,
    int expectedRate,
    Duration stateTtl,
    boolean deletionProtection,
    Duration idempotencyWindow,
    Duration messageTtl,
    int maxDeliveryRate,
    Instant createdAt,
    int shardCount,
    boolean created) {}
