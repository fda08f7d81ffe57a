package dev.tiller.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heap that parsing a message would take beyond its encoded bytes, found without parsing it.
 * Two encoded bytes can become an object, so the encoded size says little.
 */
public final class DecodedSize {
  /** The heap of one parsed header beyond its text: the message and two strings. */
  public static final int HEADER_BYTES = 144;

  private static final int OBJECT_BYTES = HEADER_BYTES / 3;

  /** Each unknown field gets a map entry and a list per wire type, and may start a field set. */
  private static final int OBJECTS_PER_UNKNOWN_FIELD = 8;

  /** A long in an array that grows by half. */
  private static final int LIST_ELEMENT_BYTES = 12;

  private enum Kind {
    UNKNOWN,
    NUMBER,
    NUMBER_LIST,
    BYTES,
    STRING,
    MESSAGE
  }

  /** The fields of a message type that does not contain itself, by number. Immutable. */
  public static final class Schema {
    private final Kind[] kinds;
    private final int[] wireTypes;
    private final @Nullable Schema[] children;

    public Schema(Descriptor type) {
      this(type, new HashMap<>());
    }

    private Schema(Descriptor type, Map<Descriptor, Schema> knownSchemas) {
      int length = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
      kinds = new Kind[length + 1];
      wireTypes = new int[length + 1];
      children = new Schema[length + 1];
      Arrays.fill(kinds, Kind.UNKNOWN);
      for (FieldDescriptor field : type.getFields()) {
        int number = field.getNumber();
        wireTypes[number] = field.getLiteType().getWireType();
        kinds[number] =
            switch (field.getJavaType()) {
              case MESSAGE -> Kind.MESSAGE;
              case STRING -> Kind.STRING;
              case BYTE_STRING -> Kind.BYTES;
              default -> field.isRepeated() ? Kind.NUMBER_LIST : Kind.NUMBER;
            };
        if (kinds[number] == Kind.MESSAGE) {
          Schema known = knownSchemas.get(field.getMessageType());
          children[number] =
              known != null ? known : new Schema(field.getMessageType(), knownSchemas);
        }
      }
      knownSchemas.put(type, this);
    }

    /** Measures a message of this type whose {@code bytes} fields will be aliased. */
    public DecodedSize measureMessage(ByteString encoded) throws InvalidProtocolBufferException {
      DecodedSize size = new DecodedSize();
      try {
        size.addFields(this, encoded.newCodedInput());
      } catch (IOException exception) {
        throw new InvalidProtocolBufferException(exception);
      }
      return size;
    }

    /** The parser treats a known number with another wire type as an unknown field. */
    private Kind getKind(int tag) {
      int number = WireFormat.getTagFieldNumber(tag);
      if (number >= kinds.length) {
        return Kind.UNKNOWN;
      }
      Kind kind = kinds[number];
      int expectedType =
          kind == Kind.NUMBER_LIST ? WireFormat.WIRETYPE_LENGTH_DELIMITED : wireTypes[number];
      return WireFormat.getTagWireType(tag) == expectedType ? kind : Kind.UNKNOWN;
    }
  }

  private long objectCount;
  private long copiedBytes;

  private DecodedSize() {}

  public long getObjectCount() {
    return objectCount;
  }

  public long getHeapBytes() {
    return objectCount * OBJECT_BYTES + copiedBytes;
  }

  private void addFields(Schema schema, CodedInputStream input) throws IOException {

    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {

      Kind kind = schema.getKind(tag);
      if (kind == Kind.NUMBER) {
        input.skipField(tag);
      } else if (kind == Kind.NUMBER_LIST) {
        addNumberList(tag, schema.wireTypes[WireFormat.getTagFieldNumber(tag)], input);
      } else if (kind == Kind.UNKNOWN) {
        addUnknownField(tag, input);
      } else {
        addDelimitedField(kind, schema.children[WireFormat.getTagFieldNumber(tag)], input);
      }
    }
  }

  private void addDelimitedField(Kind kind, @Nullable Schema child, CodedInputStream input)
      throws IOException {
    int length = input.readRawVarint32();
    objectCount++;
    if (child != null) {
      int outerLimit = input.pushLimit(length);
      addFields(child, input);
      input.popLimit(outerLimit);
      return;
    }
    input.skipRawBytes(length);
    if (kind == Kind.STRING) {
      copiedBytes += length;
    }
  }

  private void addNumberList(int tag, int elementType, CodedInputStream input) throws IOException {
    int elementTag = tag - WireFormat.getTagWireType(tag) + elementType;
    int outerLimit = input.pushLimit(input.readRawVarint32());
    objectCount += 2;
    while (!input.isAtEnd()) {
      input.skipField(elementTag);
      copiedBytes += LIST_ELEMENT_BYTES;
    }
    input.popLimit(outerLimit);
  }

  private void addUnknownField(int tag, CodedInputStream input) throws IOException {
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP
        || !input.skipField(tag)) {
      throw new InvalidProtocolBufferException("the protocol has no group fields");
    }
    objectCount += OBJECTS_PER_UNKNOWN_FIELD;
  }
}
