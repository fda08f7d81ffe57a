package dev.tiller.shard;

import com.google.protobuf.ByteString;

/** A stored row. */
public record Row(RowKey key, ByteString value) {}
