package dev.tiller.backup.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** Lets another thread end the requests of a blocking client. Thread-safe. */
final class CancellableHttpClient implements SdkHttpClient {
  private final SdkHttpClient delegate;
  private final Set<ExecutableHttpRequest> runningRequests = ConcurrentHashMap.newKeySet();
  private volatile boolean isCancelled;

  /** Takes ownership of {@code delegate}. */
  CancellableHttpClient(SdkHttpClient delegate) {
    this.delegate = delegate;
  }

  /** Aborts the running requests, and refuses later ones except the deletion of an upload. */
  void cancelRequests() {
    isCancelled = true;
    runningRequests.forEach(ExecutableHttpRequest::abort);
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    ExecutableHttpRequest prepared = delegate.prepareRequest(request);
    if (request.httpRequest().method() == SdkHttpMethod.DELETE) {
      return prepared;
    }
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        runningRequests.add(prepared);
        try {
          if (isCancelled) {
            throw AbortedException.create("the request was cancelled");
          }
          return readUnlessDownload(request.httpRequest(), prepared.call());
        } finally {
          runningRequests.remove(prepared);
        }
      }

      @Override
      public void abort() {
        prepared.abort();
      }
    };
  }

  @Override
  public void close() {
    delegate.close();
  }

  /**
   * The SDK retries a connection that fails within the HTTP call, but not one that fails while it
   * parses a body. {@link ResumingStream} handles the download of an object.
   */
  private static HttpExecuteResponse readUnlessDownload(
      SdkHttpRequest request, HttpExecuteResponse response) throws IOException {
    boolean isDownload =
        request.method() == SdkHttpMethod.GET
            && request.firstMatchingRawQueryParameter("list-type").isEmpty()
            && response.httpResponse().isSuccessful();
    if (isDownload || response.responseBody().isEmpty()) {
      return response;
    }
    try (InputStream body = response.responseBody().get()) {
      return HttpExecuteResponse.builder()
          .response(response.httpResponse())
          .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body.readAllBytes())))
          .build();
    }
  }
}
