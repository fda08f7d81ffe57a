package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;

import dev.tiller.client.admin.QuotaAdmin;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.gateway.json.SettingsJson;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The routes of quotas. */
public final class QuotaApi {
  private QuotaApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(GET, "/v1/quotas", QuotaApi::listQuotas);
    api.addRoute(PUT, "/v1/quotas/:prefix", QuotaApi::setQuota, "ticket");
    api.addRoute(DELETE, "/v1/quotas/:prefix", QuotaApi::deleteQuota, "ticket");
  }

  static QuotaAdmin getAdmin(ApiRequest request) {
    return request.getClient().getAdminClient().getQuotaAdmin();
  }

  private static CompletableFuture<?> listQuotas(ApiRequest request) {
    return getAdmin(request)
        .listQuotas()
        .thenApply(quotas -> Map.of("quotas", quotas.stream().map(JsonOutput::toJson).toList()));
  }

  private static CompletableFuture<?> setQuota(ApiRequest request) throws IOException {
    QuotaLimits limits = request.parseBody(SettingsJson::parseQuota).settings();
    return request
        .startGuardedWrite(
            () -> getAdmin(request).setQuota(request.getPathParameter("prefix"), limits))
        .thenApply(JsonOutput::toJson);
  }

  private static CompletableFuture<?> deleteQuota(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    return request.startGuardedWrite(
        () -> getAdmin(request).deleteQuota(request.getPathParameter("prefix")));
  }
}
