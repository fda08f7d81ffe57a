package dev.tiller.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.gateway.http.ClientCache;
import dev.tiller.gateway.http.LimitedConnection;
import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.TlsContexts;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway whose connections are all busy still answers probes. */
class ProbeConnectionTest {
  private static final String HOST = "127.0.0.1";

  /** The route refuses this request before it contacts a broker. */
  private static final String API_PATH = "/v1/queues?limit=x";

  private final ConnectionSlots slots = new ConnectionSlots(1);
  private final ConnectionSlots probeSlots = new ConnectionSlots(1);
  private final ConnectionSlots.Slot busySlot = slots.tryAcquire(0, evicted -> {});
  private final Vertx vertx =
      Vertx.builder().withTransport(new LimitedTransport(slots, probeSlots)).build();
  private final HttpClient http = HttpClient.newHttpClient();
  private ServerSocket brokerSocket;
  private ClientCache clients;
  private int httpPort;

  @BeforeEach
  void startGateway() throws IOException {
    busySlot.markBusy();
    brokerSocket = new ServerSocket(0, 1, InetAddress.getByName(HOST));
    clients =
        new ClientCache(
            HOST + ":" + brokerSocket.getLocalPort(),
            TlsContexts.DISABLED,
            ClientHeap.createUnlimited());
    MemoryPool pool = new MemoryPool(1 << 20);
    BrokerProbes.Probe probe = () -> CompletableFuture.completedFuture(Optional.empty());
    BrokerProbes probes = new BrokerProbes(() -> "", () -> "metrics", probe, probe);
    httpPort =
        vertx
            .createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
            .connectionHandler(connection -> LimitedConnection.install(connection, pool, pool))
            .requestHandler(
                Gateway.createRouter(vertx, clients, pool, probes, null, true, api -> {}))
            .listen(0, HOST)
            .await()
            .actualPort();
  }

  @AfterEach
  void stopGateway() throws IOException {
    clients.close();
    vertx.close().await();
    brokerSocket.close();
  }

  @Test
  void answersProbesWhileAllSlotsAreBusy() throws Exception {
    assertThat(fetchBody("/healthz")).isEqualTo("ok\n");
    assertThat(fetchBody("/readyz")).isEqualTo("ready\n");
    assertThat(fetchBody("/metrics")).isEqualTo("metrics");
  }

  @Test
  void refusesApiRequestsUntilASlotIsFree() throws Exception {
    assertThat(fetchBody(API_PATH)).contains("OVERLOADED");
    assertThat(probeSlots.getCount()).isOne();

    busySlot.release();

    assertThat(fetchBody(API_PATH)).contains("must be an integer");
    assertThat(slots.getCount()).isOne();
    assertThat(probeSlots.getCount()).isZero();
  }

  private String fetchBody(String path) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + HOST + ":" + httpPort + path)).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
