package dev.tiller.client.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing.
 *
 * @param nextCursor opaque, URL-safe text that selects the next page, which may be empty; null on
 *     the last page
 */
public record Page<T>(List<T> items, @Nullable String nextCursor) {}
