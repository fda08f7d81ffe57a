package dev.tiller.replication.rows;

import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.transport.buffer.SharedBuffer;

/** Locates one mutation in a borrowed payload, so that a group of them can be applied together. */
final class RowMutation {
  final SharedBuffer payload;
  final MutationType type;
  final int keyOffset;
  final int keyLength;
  final int valueOffset;
  final int valueLength;

  /** Valid after {@link #readKey}, like {@link #hash}. */
  int table;

  int hash;

  /** Describes the current mutation of {@code decoder} without reading its key. */
  RowMutation(MutationType type, MutationDecoder decoder) {
    this.type = type;
    payload = decoder.getPayload();
    keyOffset = decoder.getKeyOffset();
    keyLength = decoder.getKeyLength();
    valueOffset = decoder.getValueOffset();
    valueLength = decoder.getValueLength();
  }

  /** Checks the key, and sets its table and hash. */
  void readKey(long hashSeed) {
    table = RowKeys.readTable(payload, keyOffset, keyLength);
    hash = RowKeys.computeHash(hashSeed, payload, keyOffset, keyLength);
  }
}
