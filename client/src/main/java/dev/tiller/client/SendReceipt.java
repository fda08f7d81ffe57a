package dev.tiller.client;

/**
 * Confirms that a majority of replicas have a message on disk. Passing the first three components
 * to {@link LowLevelClient#send} repeats the send.
 *
 * @param producerId the producer's name, or the ID of the anonymous session that sent the message
 * @param epoch the producer epoch
 * @param sequence the message's sequence, from 1
 * @param duplicate an earlier attempt had stored the message; it is still stored only once
 */
public record SendReceipt(String producerId, long epoch, long sequence, boolean duplicate) {}
