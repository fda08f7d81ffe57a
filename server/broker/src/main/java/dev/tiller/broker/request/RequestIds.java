package dev.tiller.broker.request;

import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.function.LongConsumer;

/** Reads the request IDs of a frame for which there is no memory to decode. */
final class RequestIds {
  private RequestIds() {}

  /**
   * Passes each ID in a measured frame to {@code idConsumer}. Returns a frame of the requests
   * without one, which the caller must release.
   */
  static SharedBuffer extractIds(SharedBuffer frame, LongConsumer idConsumer) {
    BufferWriter remainder = new BufferWriter();
    for (RequestReader reader = new RequestReader(frame); reader.readHeader(); ) {
      if (reader.getRequestId() == 0) {
        FrameItems.writeRequest(remainder, 0, reader.getShardId(), reader.getEncodedBody());
      } else {
        idConsumer.accept(reader.getRequestId());
      }
    }
    return remainder.finish();
  }
}
