package dev.tiller.client;

/**
 * Confirms that a majority of replicas have stored the message of an idempotent send.
 *
 * @param messageId the {@link ReceivedMessage#messageId} of its deliveries
 * @param duplicate an earlier attempt or call had stored the message; it is still stored only once
 */
public record IdempotentReceipt(String messageId, boolean duplicate) {}
