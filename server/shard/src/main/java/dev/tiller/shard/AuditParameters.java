package dev.tiller.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import java.util.List;

/** Formats a caller's message as one line whose size and depth do not depend on the caller. */
final class AuditParameters {
  private static final int MAX_VALUE_LENGTH = 1024;
  private static final int MAX_ELEMENT_COUNT = 256;

  private boolean truncated;

  private AuditParameters() {}

  /** Escapes the text. The line ends with {@code (truncated)} if a value or a list was cut. */
  static String formatMessage(MessageOrBuilder message) {
    AuditParameters parameters = new AuditParameters();
    Message bounded = parameters.copyKnownFields(message);
    return TextFormat.printer().emittingSingleLine(true).printToString(bounded).strip()
        + (parameters.truncated ? " (truncated)" : "");
  }

  /** {@link TextFormat} would parse each unknown field as a message, without a depth limit. */
  private Message copyKnownFields(MessageOrBuilder message) {
    Message.Builder copy = message.getDefaultInstanceForType().newBuilderForType();
    message.getAllFields().forEach((field, value) -> copyField(copy, field, value));
    return copy.build();
  }

  private void copyField(Message.Builder copy, FieldDescriptor field, Object value) {
    if (value instanceof List<?> elements) {
      for (Object element : elements.subList(0, limitLength(elements.size(), MAX_ELEMENT_COUNT))) {
        copy.addRepeatedField(field, copyValue(element));
      }
    } else {
      copy.setField(field, copyValue(value));
    }
  }

  private Object copyValue(Object value) {
    if (value instanceof String text) {
      return text.substring(0, limitLength(text.length(), MAX_VALUE_LENGTH));
    }
    if (value instanceof ByteString bytes) {
      return bytes.substring(0, limitLength(bytes.size(), MAX_VALUE_LENGTH));
    }
    return value instanceof Message message ? copyKnownFields(message) : value;
  }

  private int limitLength(int length, int maxLength) {
    truncated |= length > maxLength;
    return Math.min(length, maxLength);
  }
}
