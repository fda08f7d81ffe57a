package dev.tiller.client.admin;

/**
 * Selects a page of queues. An empty string does not restrict the result.
 *
 * @param namePrefix the start of the name
 * @param nameContains a part of the name, compared without case
 * @param pageAfter {@link QueuePage#nextPageAfter} of the previous page
 * @param pageSize from 1 to 10,000
 */
public record QueueQuery(String namePrefix, String nameContains, String pageAfter, int pageSize) {}
