package dev.tiller.sqs;

import dev.tiller.protocol.SqsHeaders;

/** Converts between the names of queues and their URLs and ARNs. A cluster is one account. */
final class QueueNames {
  private static final String ACCOUNT_ID = "000000000000";
  private static final int ARN_PART_COUNT = 6;

  private QueueNames() {}

  static boolean isFifo(String queue) {
    return SqsHeaders.isFifoQueue(queue);
  }

  static String formatUrl(String origin, String queue) {
    return origin + "/" + ACCOUNT_ID + "/" + queue;
  }

  /** Returns the last segment, so a URL that a program has kept from SQS names its queue too. */
  static String parseUrl(String url) {
    return url.substring(url.lastIndexOf('/') + 1);
  }

  static String formatArn(String region, String queue) {
    return String.join(":", "arn:aws:sqs", region, ACCOUNT_ID, queue);
  }

  static String parseArn(String parameter, String arn) {
    String[] parts = arn.split(":", ARN_PART_COUNT);
    if (parts.length < ARN_PART_COUNT
        || !parts[0].equals("arn")
        || !parts[2].equals("sqs")
        || parts[ARN_PART_COUNT - 1].isEmpty()) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "%s is \"%s\" but must be the ARN of a queue", parameter, arn);
    }
    return parts[ARN_PART_COUNT - 1];
  }
}
