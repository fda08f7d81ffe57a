package dev.tiller.shard.mutation;

import com.google.protobuf.ByteString;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A row's state in memory, which overrides the checkpoint store.
 *
 * @param value a view that is valid until the next mutation; null if the row is absent
 */
public record BufferedRow(@Nullable SharedBuffer value) {
  public @Nullable ByteString copyValue() {
    return value == null ? null : value.copyToByteString();
  }
}
