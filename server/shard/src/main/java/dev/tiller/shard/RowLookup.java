package dev.tiller.shard;

/** The result of {@link RowStore#endLookup}. */
public enum RowLookup {
  /** The row exists, and {@link RowStore#getFoundValue} returns its value. */
  FOUND,
  /** The row does not exist. */
  ABSENT,
  /** No uncommitted batch changes the row, and only {@link RowStore#get} can read it. */
  NOT_IN_MEMORY
}
