package dev.tiller.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.gateway.json.JsonOutput;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The attributes of one message. Each is a header, so native programs see them. A type other than
 * {@code String} is in a second header, whose prefix SQS forbids in the name of an attribute.
 */
final class MessageAttributes {
  /** {@code value} is Base64 for a binary type. */
  private record Attribute(String dataType, String value) {
    boolean isBinary() {
      return dataType.startsWith("Binary");
    }

    byte[] getBytes() {
      return isBinary() ? Base64.getDecoder().decode(value) : value.getBytes(UTF_8);
    }
  }

  static final String RESERVED_PREFIX = "AWS.";

  private static final String TYPE_PREFIX = RESERVED_PREFIX + "DataType.";
  private static final String STRING_TYPE = "String";
  private static final int MAX_COUNT = 10;
  private static final int MAX_NUMBER_LENGTH = 256;
  private static final int MAX_NUMBER_PRECISION = 38;
  private static final Pattern NAME =
      Pattern.compile("(?!(?i:aws|amazon)\\.|\\.|.*\\.\\.|.*\\.$)[A-Za-z0-9_.-]{1,256}");
  private static final Pattern DATA_TYPE =
      Pattern.compile("(String|Number|Binary)(\\.[^\\p{Cc}]{1,249})?");

  private final SortedMap<String, Attribute> attributes = new TreeMap<>();

  /** Parses the attributes of a send, or throws the refusal. */
  static MessageAttributes parseAttributes(Parameters parameters) {
    if (parameters.getNames().size() > MAX_COUNT) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "a message has %d attributes but the limit is %d",
          parameters.getNames().size(), MAX_COUNT);
    }
    MessageAttributes parsed = new MessageAttributes();
    for (String name : parameters.getNames()) {
      if (name.length() > 256 || !NAME.matcher(name).matches()) {
        throw SqsError.INVALID_PARAMETER_VALUE.createException(
            "a message attribute's name must have 1 to 256 characters from A-Z a-z 0-9 _ - and"
                + " single inner dots, and no prefix AWS. or Amazon., but is \"%s\"",
            name);
      }
      parsed.attributes.put(name, parseAttribute(name, parameters.getObject(name)));
    }
    return parsed;
  }

  /** Returns the attributes in {@code headers} whose names {@code filter} accepts. */
  static MessageAttributes fromHeaders(Map<String, String> headers, Predicate<String> filter) {
    MessageAttributes selected = new MessageAttributes();
    headers.forEach(
        (name, value) -> {
          if (!name.startsWith(RESERVED_PREFIX) && filter.test(name)) {
            Attribute attribute =
                new Attribute(headers.getOrDefault(TYPE_PREFIX + name, STRING_TYPE), value);
            // A native sender can set any header, and must not make its message undeliverable.
            selected.attributes.put(
                name,
                !attribute.isBinary() || isBase64(value)
                    ? attribute
                    : new Attribute(STRING_TYPE, value));
          }
        });
    return selected;
  }

  void putString(String name, String value) {
    attributes.put(name, new Attribute(STRING_TYPE, value));
  }

  boolean isEmpty() {
    return attributes.isEmpty();
  }

  /** Returns the size that counts towards that of the message. */
  long countBytes() {
    return attributes.entrySet().stream()
        .mapToLong(
            entry ->
                (long) entry.getKey().length()
                    + entry.getValue().dataType().getBytes(UTF_8).length
                    + entry.getValue().getBytes().length)
        .sum();
  }

  void addHeaders(Map<String, String> headers) {
    attributes.forEach(
        (name, attribute) -> {
          headers.put(name, attribute.value());
          if (!attribute.dataType().equals(STRING_TYPE)) {
            headers.put(TYPE_PREFIX + name, attribute.dataType());
          }
        });
  }

  ObjectNode formatAttributes() {
    ObjectNode object = JsonOutput.createObject();
    attributes.forEach(
        (name, attribute) ->
            object
                .putObject(name)
                .put("DataType", attribute.dataType())
                .put(attribute.isBinary() ? "BinaryValue" : "StringValue", attribute.value()));
    return object;
  }

  /** Returns the digest that the SDKs verify. */
  String computeMd5() {
    MessageDigest digest = MessageText.createDigest("MD5");
    attributes.forEach(
        (name, attribute) -> {
          addWithLength(digest, name.getBytes(UTF_8));
          addWithLength(digest, attribute.dataType().getBytes(UTF_8));
          digest.update((byte) (attribute.isBinary() ? 2 : 1));
          addWithLength(digest, attribute.getBytes());
        });
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Returns the value of an attribute that must have the type {@code String}. */
  String getString(String name) {
    Attribute attribute = attributes.get(name);
    if (attribute == null || !attribute.dataType().equals(STRING_TYPE)) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException("%s must have the type String", name);
    }
    return attribute.value();
  }

  private static Attribute parseAttribute(String name, Parameters fields) {
    fields.allowOnly(
        "DataType", "StringValue", "BinaryValue", "StringListValues", "BinaryListValues");
    for (String listField : List.of("StringListValues", "BinaryListValues")) {
      if (!fields.getTexts(listField).isEmpty()) {
        throw SqsError.UNSUPPORTED_OPERATION.createException("%s is not supported", listField);
      }
    }
    String dataType = String.valueOf(fields.findText("DataType"));
    if (!DATA_TYPE.matcher(dataType).matches()) {
      throw createInvalid(name, "the DataType String, Number or Binary, with an optional .LABEL");
    }
    boolean isBinary = dataType.startsWith("Binary");
    byte[] text = fields.findUtf8(isBinary ? "BinaryValue" : "StringValue");
    if (text == null
        || text.length == 0
        || fields.findUtf8(isBinary ? "StringValue" : "BinaryValue") != null) {
      throw createInvalid(name, "exactly one value, of its type and not empty");
    }
    MessageText.checkCharacters("message attribute " + name, text);
    String value = new String(text, UTF_8);
    if (isBinary && !isBase64(value)) {
      throw createInvalid(name, "a BinaryValue in Base64");
    }
    if (dataType.startsWith("Number") && !isNumber(value)) {
      throw createInvalid(name, "a number of at most " + MAX_NUMBER_PRECISION + " digits");
    }
    return new Attribute(dataType, value);
  }

  private static boolean isBase64(String text) {
    try {
      return Base64.getDecoder().decode(text).length > 0;
    } catch (IllegalArgumentException exception) {
      return false;
    }
  }

  private static boolean isNumber(String text) {
    try {
      return text.length() <= MAX_NUMBER_LENGTH
          && new BigDecimal(text).stripTrailingZeros().precision() <= MAX_NUMBER_PRECISION;
    } catch (NumberFormatException | ArithmeticException exception) {
      return false;
    }
  }

  private static void addWithLength(MessageDigest digest, byte[] bytes) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
    digest.update(bytes);
  }

  private static SqsException createInvalid(String name, String requirement) {
    return SqsError.INVALID_PARAMETER_VALUE.createException(
        "message attribute %s must have %s", name, requirement);
  }
}
