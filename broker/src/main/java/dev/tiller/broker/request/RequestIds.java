package dev.tiller.broker.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RequestFrame;
import java.io.IOException;
import java.util.function.LongConsumer;

/** Reads the request IDs of a frame for which there is no memory to decode. */
final class RequestIds {
  private static final int REQUEST_TAG =
      RequestFrame.REQUESTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int ID_TAG =
      Request.REQUEST_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

  private RequestIds() {}

  /** Passes each ID to {@code idConsumer}, and returns a frame of the requests without one. */
  static ByteString extractIds(ByteString frame, LongConsumer idConsumer)
      throws InvalidProtocolBufferException {
    ByteString.Output remainder = ByteString.newOutput();
    CodedInputStream input = frame.newCodedInput();
    try {
      while (!input.isAtEnd()) {
        int startOffset = input.getTotalBytesRead();
        int tag = input.readTag();
        if (tag != REQUEST_TAG) {
          input.skipField(tag);
          continue;
        }
        long requestId = readId(input);
        if (requestId == 0) {
          frame.substring(startOffset, input.getTotalBytesRead()).writeTo(remainder);
        } else {
          idConsumer.accept(requestId);
        }
      }
    } catch (IOException exception) {
      throw new InvalidProtocolBufferException(exception);
    }
    return remainder.toByteString();
  }

  private static long readId(CodedInputStream input) throws IOException {
    int frameLimit = input.pushLimit(input.readRawVarint32());
    long requestId = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (tag == ID_TAG) {
        requestId = input.readUInt64();
      } else {
        input.skipField(tag);
      }
    }
    input.popLimit(frameLimit);
    return requestId;
  }
}
