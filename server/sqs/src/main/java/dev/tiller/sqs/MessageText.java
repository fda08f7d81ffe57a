package dev.tiller.sqs;

import static java.util.Objects.requireNonNull;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;

/** The characters, digests and IDs of SQS messages. */
final class MessageText {
  /** Cloning is faster than a lookup among the security providers. */
  private static final Map<String, MessageDigest> PROTOTYPES =
      Map.of("MD5", lookUpDigest("MD5"), "SHA-256", lookUpDigest("SHA-256"));

  private MessageText() {}

  /** Refuses the characters that XML lacks, as SQS does. {@code text} is valid UTF-8. */
  static void checkCharacters(String parameter, byte[] text) {
    for (int index = 0; index < text.length; index++) {
      int value = text[index] & 0xff;
      boolean isControl = value < ' ' && value != '\t' && value != '\n' && value != '\r';
      boolean isNoncharacter =
          value == 0xef && text[index + 1] == (byte) 0xbf && (text[index + 2] & 0xff) >= 0xbe;
      if (isControl || isNoncharacter) {
        throw SqsError.INVALID_MESSAGE_CONTENTS.createException(
            "%s has a control character, U+FFFE or U+FFFF at byte %d", parameter, index);
      }
    }
  }

  static MessageDigest createDigest(String algorithm) {
    try {
      return (MessageDigest) requireNonNull(PROTOTYPES.get(algorithm)).clone();
    } catch (CloneNotSupportedException exception) {
      return lookUpDigest(algorithm);
    }
  }

  private static MessageDigest lookUpDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every JVM has the digest " + algorithm, exception);
    }
  }

  static String computeHexDigest(String algorithm, byte[] bytes) {
    return HexFormat.of().formatHex(createDigest(algorithm).digest(bytes));
  }

  /** Returns the two numbers of a Tiller message ID as a UUID, which SQS libraries expect. */
  static String formatMessageId(String messageId) {
    long shardId = Long.parseLong(messageId.substring(0, messageId.indexOf('-')));
    return new UUID(shardId, Long.parseUnsignedLong(getSequenceNumber(messageId))).toString();
  }

  /** Returns the counter of the shard that stored the message. */
  static String getSequenceNumber(String messageId) {
    return messageId.substring(messageId.indexOf('-') + 1);
  }
}
