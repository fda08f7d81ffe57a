package dev.tiller.client.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of queues in order of name.
 *
 * @param nextPageAfter selects the next page, and is null on the last one
 * @param matchCount the number of queues on all pages together, or null after the first page
 */
public record QueuePage(
    List<QueueInfo> queues, @Nullable String nextPageAfter, @Nullable Integer matchCount) {}
