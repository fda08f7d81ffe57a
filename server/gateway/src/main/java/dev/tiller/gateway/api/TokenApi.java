package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.POST;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The routes that rotate an access token's secret. */
public final class TokenApi {
  private TokenApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(
        POST,
        "/v1/tokens/:name/rotate",
        request ->
            changeSecrets(request, AdminClient::rotateToken)
                .thenApply(secret -> Map.of("secret", secret)),
        "ticket");
    api.addRoute(
        POST,
        "/v1/tokens/:name/finish-rotation",
        request -> changeSecrets(request, AdminClient::finishTokenRotation),
        "ticket");
    api.addRoute(
        POST,
        "/v1/tokens/:name/cancel-rotation",
        request -> changeSecrets(request, AdminClient::cancelTokenRotation),
        "ticket");
  }

  private static <T> CompletableFuture<T> changeSecrets(
      ApiRequest request, BiFunction<AdminClient, String, CompletableFuture<T>> change)
      throws IOException {
    request.requireEmptyBody();
    return request.startGuardedWrite(
        () -> change.apply(request.getClient().getAdminClient(), request.getPathParameter("name")));
  }
}
