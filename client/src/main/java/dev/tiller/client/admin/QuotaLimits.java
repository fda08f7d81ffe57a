package dev.tiller.client.admin;

import org.jspecify.annotations.Nullable;

/**
 * The limits of a quota, of which 0 is unlimited. A null component leaves an existing limit.
 *
 * @param maxBytes the messages, states, timers and idempotency records of all its queues
 * @param maxQueues its queues and topics
 * @param maxSendRate the messages per second that producers send to them
 */
public record QuotaLimits(
    @Nullable Long maxBytes, @Nullable Integer maxQueues, @Nullable Integer maxSendRate) {}
