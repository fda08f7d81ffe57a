package dev.tiller.transport.buffer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Decoding without copying payloads. */
public final class Frames {
  private Frames() {}

  /** Parses a message whose {@code bytes} fields are slices of {@code encoded}. */
  public static <T> T parseAliased(Parser<T> parser, ByteString encoded)
      throws InvalidProtocolBufferException {
    CodedInputStream input = encoded.newCodedInput();
    input.enableAliasing(true);
    T message = parser.parseFrom(input);
    input.checkLastTagWas(0);
    return message;
  }
}
