package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.GET;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerMetrics;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The routes that describe the cluster. */
public final class ClusterApi {
  /** A broker that is down must not delay the console's next sample for long. */
  private static final long METRICS_TIMEOUT_MS = 1000;

  private static final long METRICS_BYTES_PER_BROKER = 32 << 10;

  private record MissingBroker(int brokerId, String address) {}

  private record ClusterMetrics(List<BrokerMetrics> brokers, List<MissingBroker> missingBrokers) {}

  private ClusterApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(GET, "/v1/cluster", ClusterApi::getStatus, "all_shards");
    api.addRoute(GET, "/v1/cluster/metrics", ClusterApi::collectMetrics);
  }

  private static CompletableFuture<?> getStatus(ApiRequest request) {
    return request
        .getClient()
        .getAdminClient()
        .getClusterStatus(request.getBooleanParameter("all_shards"));
  }

  private static CompletableFuture<?> collectMetrics(ApiRequest request) {
    AdminClient admin = request.getClient().getAdminClient();
    return admin
        .getBrokerAddresses()
        .thenApply(
            addresses -> {
              request.reserveBytes(addresses.size() * METRICS_BYTES_PER_BROKER);
              return addresses;
            })
        .thenCompose(addresses -> queryBrokers(admin, addresses));
  }

  private static CompletableFuture<ClusterMetrics> queryBrokers(
      AdminClient admin, Map<Integer, String> addresses) {
    return FutureLists.collectResults(
            addresses.values().stream().map(address -> findMetrics(admin, address)).toList())
        .thenApply(
            samples -> {
              List<BrokerMetrics> brokers = samples.stream().flatMap(Optional::stream).toList();
              Map<Integer, String> missingAddresses = new TreeMap<>(addresses);
              brokers.forEach(broker -> missingAddresses.remove(broker.brokerId()));
              return new ClusterMetrics(
                  brokers,
                  missingAddresses.entrySet().stream()
                      .map(entry -> new MissingBroker(entry.getKey(), entry.getValue()))
                      .toList());
            });
  }

  private static CompletableFuture<Optional<BrokerMetrics>> findMetrics(
      AdminClient admin, String address) {
    return admin
        .getBrokerMetrics(address)
        .handle((metrics, failure) -> Optional.ofNullable(metrics))
        .completeOnTimeout(Optional.empty(), METRICS_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }
}
