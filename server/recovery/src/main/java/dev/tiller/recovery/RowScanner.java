package dev.tiller.recovery;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.util.List;

/** The rows of one replica. */
@FunctionalInterface
interface RowScanner {
  RowScanner EMPTY = (table, range) -> List.of();

  /** Returns a table's rows in key order. Its iterators throw {@code CorruptionException}. */
  Iterable<Row> scanTable(int table, KeyRange range);
}
