package dev.tiller.client.admin;

import java.time.Duration;

/**
 * The counts of a queue, over all its shards. They are not a snapshot: each shard is read at its
 * own time.
 *
 * @param ready messages that are due and not leased, including those of parked keys
 * @param storedTotal messages stored since the queue was created
 * @param committedTotal messages committed since then
 * @param failedAttemptTotal nacks and expired leases since then
 * @param oldestAge the age of the oldest message that is due; see {@code oldestAgeExact}
 * @param workers subscribed workers and waiting receives
 * @param outboxLag the age of the oldest output, on the queue's shards, that is not yet stored
 * @param oldestAgeExact false if the search for the oldest message reached a limit. {@code
 *     oldestAge} is then an upper bound, and the next request continues the search.
 * @param deliverableKeys the keys that a worker could lease now, and so the number of further
 *     handlers that would have work. Each unkeyed message is a key.
 * @param deliverableKeysExact false while {@code deliverableKeys} is an estimate
 * @param expiredTotal messages whose TTL has passed since the queue was created
 */
public record QueueStats(
    long ready,
    long leased,
    long delayed,
    long parkedKeys,
    long storedTotal,
    long committedTotal,
    long failedAttemptTotal,
    Duration oldestAge,
    int workers,
    Duration outboxLag,
    boolean oldestAgeExact,
    long deliverableKeys,
    boolean deliverableKeysExact,
    long expiredTotal) {}
