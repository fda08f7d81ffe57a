package dev.tiller.protocol;

/** The message headers that both the SQS API and the shards write. */
public final class SqsHeaders {
  /** The wall clock time of the send in milliseconds, if the message joins its key later. */
  public static final String SENT_TIMESTAMP = "AWS.SentTimestamp";

  private SqsHeaders() {}
}
