package dev.tiller.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan.
 *
 * @param rows in key order; may be empty although more follow
 * @param nextKey where the scan continues, or null if it reached its end
 */
public record ScanResult(List<Row> rows, @Nullable RowKey nextKey) {}
