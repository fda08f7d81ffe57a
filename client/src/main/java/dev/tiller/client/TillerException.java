package dev.tiller.client;

import dev.tiller.protocol.Topics;
import org.jspecify.annotations.Nullable;

/** The failure of a Tiller operation. {@link #getCode} says whether it may have taken effect. */
public final class TillerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The stable cause. */
  private final ErrorCode code;

  /** The description without the code. */
  private final String detail;

  /** The queue concerned. */
  private final @Nullable String queue;

  /** The ordering key concerned. */
  private final @Nullable String key;

  /** The ID of the received message concerned. */
  private final @Nullable String messageId;

  /** Creates an exception whose message is the code followed by {@code detail}. */
  public TillerException(ErrorCode code, String detail) {
    this(code, detail, null, null, null);
  }

  private TillerException(
      ErrorCode code,
      String detail,
      @Nullable String queue,
      @Nullable String key,
      @Nullable String messageId) {
    super(code + ": " + detail + formatSubject(detail, queue, messageId));
    this.code = code;
    this.detail = detail;
    this.queue = queue == null ? null : Topics.removeSuffix(queue);
    this.key = key;
    this.messageId = messageId;
  }

  /** Returns a copy that names the queue, and the key and message ID unless they are null. */
  public TillerException withSubject(
      String queue, @Nullable String key, @Nullable String messageId) {
    TillerException copy = new TillerException(code, detail, queue, key, messageId);
    copy.initCause(getCause());
    return copy;
  }

  /** Returns the stable cause, for programs to act on. */
  public ErrorCode getCode() {
    return code;
  }

  /** Returns a description that names the values involved. Its wording may change. */
  public String getDetail() {
    return detail;
  }

  /** Returns the queue or topic of the failed send, worker commit or queue operation, or null. */
  public @Nullable String getQueue() {
    return queue;
  }

  /** Returns the key of the message that a producer sent or a worker handled, or null. */
  public @Nullable String getKey() {
    return key;
  }

  /** Returns the ID of the message that a worker failed to commit, or null. */
  public @Nullable String getMessageId() {
    return messageId;
  }

  /** Leaves out keys and invalid names, which may hold any character. */
  private static String formatSubject(
      String detail, @Nullable String queue, @Nullable String messageId) {
    if (queue == null || Topics.checkCatalogName(queue) != null) {
      return "";
    }
    String subject =
        (messageId == null ? "" : "message " + messageId + " of ") + Topics.describeName(queue);
    return detail.contains(subject) ? "" : " (" + subject + ")";
  }
}
