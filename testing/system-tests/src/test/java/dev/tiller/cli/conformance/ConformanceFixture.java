package dev.tiller.cli.conformance;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Runs scenarios with a driver of each language, concurrently and against one cluster. */
@ExtendWith(SharedCluster.class)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConformanceFixture {
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  private final Map<Language, ClientProcess> drivers = new ConcurrentHashMap<>();
  LocalCluster cluster;
  TillerClient observer;

  interface ProxyScenario {
    void runScenario(ClientProcess driver, FaultyProxy proxy, TestQueue queue);
  }

  @BeforeAll
  void connectObserver(LocalCluster sharedCluster) {
    cluster = sharedCluster;
    observer = cluster.createClientBuilder().requestTimeout(TIMEOUT).build();
  }

  @AfterAll
  void closeDrivers() {
    drivers.values().forEach(ClientProcess::close);
    observer.close();
  }

  TestQueue createQueue() {
    return createQueue(QueueOptions.DEFAULT);
  }

  TestQueue createQueue(QueueOptions options) {
    return new TestQueue(observer, options);
  }

  void runInAllLanguages(ThrowingConsumer<ClientProcess> scenario) {
    List<String> urls = cluster.getBrokers().stream().map(LocalBroker::getHttpUrl).toList();
    runInLanguages(
        List.of(Language.values()),
        driver -> {
          driver.connectClient(urls, cluster.getBootstrap(), TIMEOUT);
          scenario.accept(driver);
        });
  }

  /** The Java client does not use HTTP; ProducerTest and WorkerTest inject its faults. */
  void runThroughProxy(Duration sendTimeout, ProxyScenario scenario) {
    runInLanguages(
        List.of(Language.PYTHON, Language.TYPESCRIPT),
        driver -> {
          try (FaultyProxy proxy = new FaultyProxy(cluster.getBroker(1))) {
            driver.connectClient(List.of(proxy.getUrl()), "", sendTimeout);
            scenario.runScenario(driver, proxy, createQueue());
          }
        });
  }

  void runInLanguages(List<Language> languages, ThrowingConsumer<ClientProcess> scenario) {
    CompletableFuture.allOf(
            languages.stream()
                .map(
                    language ->
                        CompletableFuture.runAsync(
                            () -> runInLanguage(language, scenario),
                            task -> new Thread(task).start()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private void runInLanguage(Language language, ThrowingConsumer<ClientProcess> scenario) {
    ClientProcess driver =
        drivers.computeIfAbsent(language, key -> new ClientProcess(key.prepareDriver()));
    try {
      scenario.accept(driver);
    } catch (Throwable failure) {
      throw new AssertionError("the " + language + " client failed: " + failure, failure);
    } finally {
      driver.closeClient(Duration.ZERO);
    }
  }
}
