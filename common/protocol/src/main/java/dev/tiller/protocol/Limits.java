package dev.tiller.protocol;

/** The limits on requests, which clients and brokers both enforce. */
public final class Limits {
  public static final int MAX_BODY_BYTES = 1 << 20;
  public static final int MAX_STATE_BYTES = 256 << 10;
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_HEADER_COUNT = 64;

  /** The names and values of one message's headers together. */
  public static final int MAX_HEADER_BYTES = 16 << 10;

  public static final int MAX_OUTPUTS_PER_COMMIT = 1000;
  public static final int MAX_MESSAGES_PER_SEND = 10_000;

  /** The highest sequence at which a send can start. */
  public static final long MAX_SEQUENCE = Long.MAX_VALUE - MAX_MESSAGES_PER_SEND;

  /** As many as a commit can have. A header takes far more memory than its encoded size. */
  public static final int MAX_HEADERS_PER_SEND = MAX_OUTPUTS_PER_COMMIT * MAX_HEADER_COUNT;

  /** The encoded size of one send or commit. */
  public static final int MAX_REQUEST_BYTES = 16 << 20;

  /** Above {@link #MAX_REQUEST_BYTES}, so that most oversized requests keep their connection. */
  public static final int MAX_REQUEST_FRAME_BYTES = 32 << 20;

  /** The {@code DeliverySize} at which a receive takes no more messages. */
  public static final int MAX_RECEIVE_BYTES = 4 << 20;

  /** Queue, producer, timer and token names. */
  public static final int MAX_NAME_LENGTH = 200;

  public static final int MIN_LEASE_MS = 100;
  public static final int MAX_LEASE_MS = 12 * 60 * 60 * 1000;
  public static final long MAX_TTL_MS = 3650L * 24 * 60 * 60 * 1000;
  public static final long MAX_DELAY_MS = 366L * 24 * 60 * 60 * 1000;

  /** The encoded size of a message's options. Valid values never reach it. */
  public static final int MAX_OPTIONS_BYTES = 2048;

  public static final int MAX_RUN_LENGTH = 1024;
  public static final int MAX_CREDIT = 1 << 20;
  public static final int MAX_QUEUES_PER_SUBSCRIPTION = 100_000;

  /** A nack's error text is truncated to this length. */
  public static final int MAX_ERROR_LENGTH = 1024;

  /** An HTTP request starts no later step of a purge. */
  public static final long LAST_HTTP_PURGE_STEP_MS = 7000;

  /** A ticket starts a purge for this long: its lifetime less {@link #LAST_HTTP_PURGE_STEP_MS}. */
  public static final long PURGE_TICKET_MS = 3000;

  public static final int MAX_TAG_COUNT = 50;
  public static final int MAX_TAG_KEY_LENGTH = 128;
  public static final int MAX_TAG_VALUE_LENGTH = 256;

  /** The keys and values of one queue's tags together, which every broker caches. */
  public static final int MAX_TAG_BYTES = 4096;

  public static final int MAX_SQS_DELAY_S = 900;
  public static final int MAX_SQS_WAIT_S = 20;

  /** An older administrative SQS request is refused, and a deleted name stays unused this long. */
  public static final long MAX_REQUEST_AGE_MS = 60_000;

  private Limits() {}

  /** The queues of one ranking. */
  public static final int MAX_RANKED_QUEUES = 1000;
}
