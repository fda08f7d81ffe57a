package dev.tiller.sqs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** Makes the HTTP requests that an SDK would not, or that belong to the native API. */
final class RawCaller {
  record Reply(int status, JsonNode body) {
    /** Returns the type of an SQS error, or the empty string. */
    String getErrorType() {
      return body.path("__type").asText().replace("com.amazonaws.sqs#", "");
    }

    String getMessage() {
      return body.path("message").asText();
    }
  }

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private RawCaller() {}

  static String formatDate(Instant date) {
    return DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'")
        .withZone(ZoneOffset.UTC)
        .format(date);
  }

  /** {@code body} has single quotation marks. {@code headers} alternates names and values. */
  static Reply callAction(String action, String body, String... headers) {
    return callActionAt(TestBrokers.getSharedEndpoint() + "/", action, body, headers);
  }

  static Reply callActionAt(String url, String action, String body, String... headers) {
    HttpRequest.Builder request =
        createPost(url, body).header("X-Amz-Target", "AmazonSQS." + action);
    return sendRequest(headers.length == 0 ? request : request.headers(headers));
  }

  static Reply post(String url, String body) {
    return sendRequest(createPost(url, body));
  }

  private static HttpRequest.Builder createPost(String url, String body) {
    return HttpRequest.newBuilder(URI.create(url))
        .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
  }

  private static Reply sendRequest(HttpRequest.Builder request) {
    HttpResponse<String> response =
        CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    try {
      return new Reply(response.statusCode(), new ObjectMapper().readTree(response.body()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
