package dev.tiller.sqs;

import dev.tiller.gateway.http.ForeignProtocol;
import dev.tiller.gateway.json.JsonOutput;
import io.netty.handler.codec.DateFormatter;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.Date;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The credentials, headers and errors of the AWS JSON 1.0 protocol. */
final class SqsProtocol implements ForeignProtocol {
  private static final Pattern READ_TARGET = Pattern.compile("AmazonSQS\\.(Get|List|Receive)");

  /** Tokens are stored hashed, so a signature cannot be verified, and the token itself is sent. */
  @Override
  public String readToken(HttpServerRequest request) {
    String token = request.getHeader("X-Amz-Security-Token");
    if (token == null) {
      throw SqsError.INVALID_CLIENT_TOKEN_ID.createException(
          "the credentials need a Tiller token as their session token (AWS_SESSION_TOKEN)");
    }
    return token.strip();
  }

  @Override
  public void addHeaders(HttpServerResponse response) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    response
        .putHeader("Content-Type", "application/x-amz-json-1.0")
        .putHeader("x-amzn-RequestId", new UUID(random.nextLong(), random.nextLong()).toString());
  }

  @Override
  @SuppressWarnings("JavaUtilDate") // DateFormatter takes no Instant.
  public Object formatFailure(HttpServerRequest request, @Nullable Throwable failure) {
    SqsException exception = SqsException.fromFailure(failure);
    if (exception.getError().isTransient()
        && SqsRequest.isRetry(request.getHeader(SqsRequest.ATTEMPT_HEADER))
        && !READ_TARGET.matcher(String.valueOf(request.getHeader("X-Amz-Target"))).lookingAt()) {
      exception = exception.toRetryOutcome();
    }
    SqsError error = exception.getError();
    request
        .response()
        .setStatusCode(error.getStatus())
        .putHeader(
            "x-amzn-query-error",
            error.getQueryCode() + (error.getStatus() < 500 ? ";Sender" : ";Receiver"))
        // An SDK corrects a large skew of its clock by this header.
        .putHeader("Date", DateFormatter.format(new Date()));
    return JsonOutput.createObject()
        .put("__type", "com.amazonaws.sqs#" + error.getType())
        .put("message", exception.getMessage());
  }
}
