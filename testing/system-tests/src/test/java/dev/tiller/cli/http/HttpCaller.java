package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.localcluster.LocalBroker;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.lang.ref.Reference;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sends requests to one broker. In a request body, single quotes stand for double quotes. */
public record HttpCaller(HttpClient client, Map<String, String> headers) {
  private static final Vertx VERTX =
      Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
  private static final int MAX_CONNECTION_COUNT = 16;

  /** A request as it was sent. */
  public record Request(String method, String uri, String body) {}

  /** A complete response. Its assertions also check it and its request against openapi.json. */
  public record Reply(Request request, int status, MultiMap headers, String body) {
    /** Asserts the status 200 and returns the JSON body. */
    public JsonNode expectSuccess() {
      assertThat(status).as(body).isEqualTo(200);
      assertThat(headers.get("Content-Type")).startsWith("application/json");
      JsonNode response = ApiDescription.parseJson(body);
      ApiDescription.checkSuccess(request, response);
      return response;
    }

    /** Asserts a problem document with one of {@code expectedCodes} and returns its detail. */
    public String expectProblem(int expectedStatus, String... expectedCodes) {
      assertThat(status).as(body).isEqualTo(expectedStatus);
      assertThat(headers.get("Content-Type")).isEqualTo("application/problem+json");
      JsonNode problem = ApiDescription.parseJson(body);
      ApiDescription.checkProblem(problem);
      assertThat(problem.get("status").asInt()).isEqualTo(expectedStatus);
      assertThat(expectedCodes).as(body).contains(problem.get("code").asText());
      return problem.get("detail").asText();
    }
  }

  public static HttpCaller forBroker(LocalBroker broker) {
    return createCaller(broker.getHttpUrl(), new HttpClientOptions());
  }

  static HttpCaller forPort(int port) {
    return createCaller("http://127.0.0.1:" + port, new HttpClientOptions());
  }

  public static HttpCaller forSecuredBroker(LocalBroker broker, Path caFile) {
    return createCaller(broker.getHttpUrl(), createTlsOptions(caFile));
  }

  /** Connects to a loopback {@code port} whose certificate may cover only other hosts. */
  static HttpCaller forSecuredPort(int port, Path caFile) {
    return createCaller("https://127.0.0.1:" + port, createTlsOptions(caFile).setVerifyHost(false));
  }

  public HttpCaller withHeader(String name, String value) {
    Map<String, String> merged = new HashMap<>(headers);
    merged.put(name, value);
    return new HttpCaller(client, merged);
  }

  public Reply get(String path) {
    return sendRequest("GET", path, "").await();
  }

  public Reply put(String path, String body) {
    return sendRequest("PUT", path, body).await();
  }

  public Reply post(String path, String body) {
    return sendRequest("POST", path, body).await();
  }

  /** Sends a request, and repeats it while its answer has a retry_url. */
  public Reply sendGuarded(String method, String path, String body) {
    Reply reply = sendRequest(method, path, body).await();
    JsonNode retryUrl = ApiDescription.parseJson(reply.body()).get("retry_url");
    return retryUrl == null ? reply : sendGuarded(method, retryUrl.asText(), body);
  }

  /** Asserts that a request gets {@code GUARD_REQUIRED}, and returns its retry_url. */
  public String fetchRetryUrl(String method, String path, String body) {
    Reply refusal = sendRequest(method, path, body).await();
    refusal.expectProblem(428, "GUARD_REQUIRED");
    return ApiDescription.parseJson(refusal.body()).get("retry_url").asText();
  }

  public Future<Reply> sendRequest(String method, String path, String body) {
    RequestOptions options =
        new RequestOptions().setMethod(HttpMethod.valueOf(method)).setURI(path);
    headers.forEach(options::putHeader);
    Request sent = new Request(method, path, body.replace('\'', '"'));
    return client
        .request(options)
        .compose(
            request -> {
              Future<Reply> reply =
                  request
                      .response()
                      .compose(
                          response ->
                              response
                                  .body()
                                  .map(
                                      content ->
                                          new Reply(
                                              sent,
                                              response.statusCode(),
                                              response.headers(),
                                              content.toString())));
              request.end(sent.body());
              return reply;
            })
        .timeout(60, TimeUnit.SECONDS)
        // Vert.x closes a client that is garbage-collected, even during a request.
        .onComplete(unused -> Reference.reachabilityFence(client));
  }

  private static HttpClientOptions createTlsOptions(Path caFile) {
    return new HttpClientOptions()
        .setSsl(true)
        .setTrustOptions(new PemTrustOptions().addCertPath(caFile.toString()));
  }

  private static HttpCaller createCaller(String httpUrl, HttpClientOptions options) {
    URI url = URI.create(httpUrl);
    options.setDefaultHost(url.getHost()).setDefaultPort(url.getPort());
    return new HttpCaller(
        VERTX.createHttpClient(options, new PoolOptions().setHttp1MaxSize(MAX_CONNECTION_COUNT)),
        Map.of());
  }
}
