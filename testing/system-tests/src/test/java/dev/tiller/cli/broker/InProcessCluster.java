package dev.tiller.cli.broker;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.localcluster.Ports;
import dev.tiller.localcluster.Waiting;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Three brokers with real files and sockets in this JVM, where a restart is fast. */
final class InProcessCluster implements AutoCloseable {
  static final List<Integer> BROKER_IDS = List.of(1, 2, 3);
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Path directory;
  private final List<String> addresses = new ArrayList<>();
  private final Map<Integer, BrokerServer> servers = new ConcurrentHashMap<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  InProcessCluster(Path directory, Map<String, String> settings) {
    this.directory = directory;
    while (addresses.size() < BROKER_IDS.size()) {
      addresses.add("127.0.0.1:" + Ports.reserveFreePair());
    }
    startBrokers(settings);
    try (TillerClient client = connect()) {
      client.getAdminClient().initCluster(addresses, ClusterOptions.DEFAULT).join();
    }
    awaitReadiness();
  }

  String getBootstrap() {
    return String.join(",", addresses);
  }

  String getAddress(int brokerId) {
    return addresses.get(brokerId - 1);
  }

  Path getDataDirectory(int brokerId) {
    return directory.resolve("broker-" + brokerId);
  }

  List<Throwable> getFatalErrors() {
    return fatalErrors;
  }

  TillerClient connect() {
    return TillerClient.builder(getBootstrap()).requestTimeout(TIMEOUT).build();
  }

  void startBrokers(Map<String, String> settings) {
    BROKER_IDS.forEach(brokerId -> startBroker(brokerId, settings));
  }

  void startBroker(int brokerId, Map<String, String> settings) {
    String address = getAddress(brokerId);
    BrokerServer.Configuration configuration =
        new BrokerServer.Configuration(
            getDataDirectory(brokerId),
            new BrokerIdentity(address, address, "", addresses, ClusterCredential.NONE),
            SettingOverrides.applyOverrides(BrokerSettings.class, BrokerSettings.DEFAULT, settings),
            TlsContexts.DISABLED);
    servers.put(
        brokerId, new BrokerServer(configuration, new SimpleMeterRegistry(), fatalErrors::add));
  }

  void stopBroker(int brokerId) {
    servers.remove(brokerId).close();
  }

  void stopBrokers() {
    List.copyOf(servers.keySet()).forEach(this::stopBroker);
  }

  void awaitReadiness() {
    try (TillerClient client = connect()) {
      Waiting.requireWithin(
          "all replicas to be verified",
          TIMEOUT,
          () ->
              addresses.stream()
                  .allMatch(
                      address -> client.getAdminClient().getBrokerMetrics(address).join().ready()));
    }
  }

  @Override
  public void close() {
    stopBrokers();
  }
}
