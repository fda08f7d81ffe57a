package dev.tiller.client;

/**
 * Confirms that a message's ack, state change and outputs are stored.
 *
 * @param duplicate an earlier attempt had committed the message, and its effects are the ones
 *     stored
 */
public record CommitReceipt(boolean duplicate) {}
