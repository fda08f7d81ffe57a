package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferWriter;

/**
 * A request without its request ID and shard ID. The buffers of a decoded one are slices of its
 * frame.
 */
public interface RequestBody {
  RequestType getType();

  /** Returns the number of bytes that {@link #writeTo} writes. */
  long getSizeBytes();

  void writeTo(BufferWriter writer);

  /** Returns whether only the leader of another queue shard may make this request. */
  default boolean isBetweenShards() {
    return getType() == RequestType.STORE_RECORDS
        || ProtobufRequest.unwrapRequest(this).hasTransfer();
  }
}
