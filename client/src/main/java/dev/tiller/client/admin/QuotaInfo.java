package dev.tiller.client.admin;

/**
 * A quota and its recent usage. {@link QuotaLimits} describes the limits.
 *
 * @param prefix the start of the names of its queues and topics
 */
public record QuotaInfo(
    String prefix,
    long maxBytes,
    int maxQueues,
    int maxSendRate,
    long usedBytes,
    int queueCount,
    double sendRate) {}
