package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;

/** One row of a {@link CheckpointStore}. */
public record KeyValue(ByteString key, ByteString value) {}
