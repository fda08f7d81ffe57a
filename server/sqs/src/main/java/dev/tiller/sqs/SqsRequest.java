package dev.tiller.sqs;

import dev.tiller.client.TillerClient;
import dev.tiller.client.proxy.ProtocolCalls;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RequestDate;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.GetQueue;
import dev.tiller.protocol.wire.QueueEntry;
import dev.tiller.protocol.wire.RequestStamp;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One SQS request, with what its headers say about it. */
record SqsRequest(ApiRequest http, Parameters parameters) {
  /** A request runs for up to 10 s, and must end within {@link Limits#MAX_REQUEST_AGE_MS}. */
  private static final long MAX_ADMIN_SKEW_MS = Limits.MAX_REQUEST_AGE_MS - 10_000;

  /** A retry after this delay has a later date, so it does not count as a copy. */
  static final long DATE_RESOLUTION_MS = 1000;

  private static final String DATE_HEADER = "X-Amz-Date";
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final Pattern CREDENTIAL_SCOPE =
      Pattern.compile("/[0-9]{8}/([a-z0-9-]{1,32})/sqs/aws4_request");

  static final String ATTEMPT_HEADER = "amz-sdk-request";
  private static final Pattern ATTEMPT_NUMBER = Pattern.compile("attempt=([1-9][0-9]{0,8})");

  /** Returns whether an SDK has made an earlier attempt, by the value of its attempt header. */
  static boolean isRetry(@Nullable String attemptHeader) {
    return parseAttemptNumber(attemptHeader) > 1;
  }

  private static int parseAttemptNumber(@Nullable String attemptHeader) {
    Matcher number = ATTEMPT_NUMBER.matcher(String.valueOf(attemptHeader));
    return number.find() ? Integer.parseInt(number.group(1)) : 1;
  }

  /** Returns 1 for an SDK's first attempt, and for a request without an attempt header. */
  int getAttemptNumber() {
    return parseAttemptNumber(http.findHeader(ATTEMPT_HEADER));
  }

  /** Returns whether the caller numbers its attempts, so that equal numbers mean copies. */
  boolean hasAttemptNumber() {
    String header = http.findHeader(ATTEMPT_HEADER);
    return header != null && ATTEMPT_NUMBER.matcher(header).find();
  }

  /** Converts a failure that an earlier attempt of this call may have escaped. */
  SqsException getCallOutcome(Throwable failure) {
    SqsException exception = SqsException.fromFailure(failure);
    return isRetry(http.findHeader(ATTEMPT_HEADER)) ? exception.toRetryOutcome() : exception;
  }

  TillerClient getClient() {
    return http.getClient();
  }

  ProtocolCalls getCalls() {
    return new ProtocolCalls(http.getClient());
  }

  /** Returns the queue of the parameter {@code QueueUrl}. */
  String getQueue() {
    return QueueNames.parseUrl(parameters.getText("QueueUrl"));
  }

  /** Reads a queue's current entry from the controller. */
  CompletableFuture<QueueEntry> readQueue(String queue) {
    return getCalls()
        .readController(
            ControllerRequest.newBuilder().setGetQueue(GetQueue.newBuilder().setName(queue)))
        .thenApply(ControllerResponse::getQueue);
  }

  String formatUrl(String queue) {
    return QueueNames.formatUrl(http.getOrigin(), queue);
  }

  /** Returns an ARN in the region for which the request is signed. */
  String formatArn(String queue) {
    Matcher scope = CREDENTIAL_SCOPE.matcher(String.valueOf(http.findHeader("Authorization")));
    return QueueNames.formatArn(scope.find() ? scope.group(1) : "us-east-1", queue);
  }

  /** Returns the ID that an SDK gives all attempts of one call, or else a random one. */
  String chooseInvocationId() {
    String invocationId = findInvocationId();
    return invocationId == null ? UUID.randomUUID().toString() : invocationId;
  }

  /** Returns whether {@link #chooseCopyId} may be that of another call. */
  boolean isIdentifiedByDate() {
    return findInvocationId() == null && http.findHeader(DATE_HEADER) != null;
  }

  /**
   * Returns an ID that all copies of this request have. Without an invocation ID, so has another
   * call with the same date and {@code content}, which must thus be refused and not ignored.
   */
  String chooseCopyId(String content) {
    return isIdentifiedByDate()
        ? http.findHeader(DATE_HEADER) + " " + content
        : chooseInvocationId();
  }

  private @Nullable String findInvocationId() {
    String invocationId = http.findHeader("amz-sdk-invocation-id");
    if (invocationId == null) {
      // The SDK for PHP has this name.
      invocationId = http.findHeader("aws-sdk-invocation-id");
    }
    return invocationId == null || invocationId.isBlank() ? null : invocationId;
  }

  /** Returns what all copies of this request have in common. */
  RequestStamp.Builder createStamp(long dateMs, String content) {
    return RequestStamp.newBuilder()
        .setDateMs(dateMs - dateMs % 1000)
        .setInvocationHash(chooseCopyId(content).hashCode());
  }

  /** Refuses a request that is dated before {@code minDateMs}. */
  static void checkDate(long dateMs, long minDateMs, String queue) {
    Failure late = RequestDate.checkNotBefore(dateMs, minDateMs, System.currentTimeMillis(), queue);
    if (late != null) {
      throw new SqsException(SqsError.REQUEST_SUPERSEDED, late.getDetail());
    }
  }

  /** Returns the date of a request that must not have an effect when it is late. */
  long requireAdminDateMs() {
    if (http.findHeader(DATE_HEADER) == null) {
      throw SqsError.MISSING_PARAMETER.createException(
          "the action needs the header %s, which an SDK sends if it has credentials", DATE_HEADER);
    }
    return getAdminDateMs();
  }

  long getAdminDateMs() {
    return getDateMs(MAX_ADMIN_SKEW_MS);
  }

  /** Returns the request's date, or the present if it has none. */
  long getDateMs(long maxSkewMs) {
    long nowMs = System.currentTimeMillis();
    String text = http.findHeader(DATE_HEADER);
    if (text == null) {
      return nowMs;
    }
    Instant date;
    try {
      date = DATE_FORMAT.parse(text, Instant::from);
    } catch (DateTimeParseException exception) {
      throw SqsError.INVALID_PARAMETER_VALUE.createException(
          "%s is \"%s\" but must have the form 20250131T235959Z", DATE_HEADER, text);
    }
    if (Math.abs(nowMs / 1000 - date.getEpochSecond()) > maxSkewMs / 1000) {
      throw SqsError.REQUEST_EXPIRED.createException(
          "%s is %s, which is more than %d s from the broker's time %s",
          DATE_HEADER, date, maxSkewMs / 1000, Instant.ofEpochMilli(nowMs));
    }
    return date.toEpochMilli();
  }
}
