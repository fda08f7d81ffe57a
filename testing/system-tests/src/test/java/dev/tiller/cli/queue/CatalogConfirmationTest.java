package dev.tiller.cli.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies a file to a simulated cluster step by step. */
class CatalogConfirmationTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new Scheduler(1, null), new SimpleMeterRegistry(), Map.of());
  private final AdminClient admin =
      (AdminClient) wrapAsBlocking(AdminClient.class, cluster.getAdmin());

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'queues': [{'name': 'billing', 'message_ttl_ms': 0}]}",
        "{'topics': [{'name': 'events', 'subscriptions': [{'queue': 'billing'}]}]}",
        "{'quotas': [{'prefix': 'bill', 'max_queues': 5}]}"
      })
  void repetitionFailsWhileTheChangeIsUnconfirmed(String catalog) throws IOException {
    applyCatalog(
        "{'queues': [{'name': 'billing', 'message_ttl_ms': '1h'}], 'topics': [{'name': 'events'}]}");
    cluster
        .getNetwork()
        .holdRequests(
            body -> ProtobufRequest.unwrapRequest(body).hasLogCatalogVersion(), 1_000_000);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> applyCatalog(catalog)).hasMessageContaining("OUTCOME_UNKNOWN");
    }
  }

  /** A subscriber's token may lack the right to write the topic. */
  @Test
  void subscriptionIsConfirmedWithoutTheStepOfItsTopic() throws IOException {
    String catalog = "{'topics': [{'name': 'events', 'subscriptions': [{'queue': 'billing'}]}]}";
    applyCatalog("{'queues': [{'name': 'billing'}], 'topics': [{'name': 'events'}]}");
    cluster
        .getNetwork()
        .holdRequests(
            body -> ProtobufRequest.unwrapRequest(body).hasLogCatalogVersion(), 1_000_000);

    for (int attempt = 0; attempt < 2; attempt++) {
      CatalogPlan.Step subscription = planCatalog(catalog).get(1);
      assertThatThrownBy(() -> subscription.write().get().join())
          .hasMessageContaining("OUTCOME_UNKNOWN");
    }
  }

  @Test
  void confirmationOfASubscriptionUndoesNoLaterChange() throws IOException {
    String catalog = "{'topics': [{'name': 'events', 'subscriptions': [{'queue': 'billing'}]}]}";
    applyCatalog("{'queues': [{'name': 'billing'}]}");
    applyCatalog(catalog);
    CatalogPlan.Step confirmation = planCatalog(catalog).get(1);
    Map<String, String> filter = Map.of("type", "arrived");
    admin.getTopicAdmin().putSubscription("events", "billing", filter).join();

    assertThatThrownBy(() -> confirmation.write().get().join()).hasMessageContaining("CONFLICT");

    assertThat(
            admin.getTopicAdmin().getTopic("events").join().subscriptions().get(0).headerEquals())
        .isEqualTo(filter);
  }

  @ParameterizedTest
  @CsvSource({"quota,1", "quota,2", "queue,1", "queue,2", "topic,1", "topic,2", "subscription,1"})
  void objectThatIsDeletedDuringARunIsNotCreatedAgain(String kind, int settingValue)
      throws IOException {
    String template =
        """
        {'quotas': [{'prefix': 'bill', 'max_queues': %1$d}],
         'queues': [{'name': 'billing', 'max_attempts': %1$d}],
         'topics': [{'name': 'events', 'idempotency_window_ms': '%1$dh',
                     'subscriptions': [{'queue': 'billing'}]}]}
        """;
    applyCatalog(template.formatted(1));
    List<CatalogPlan.Step> steps = planCatalog(template.formatted(settingValue));
    (switch (kind) {
          case "quota" -> admin.getQuotaAdmin().deleteQuota("bill");
          case "queue" -> admin.deleteQueue("billing");
          case "topic" -> admin.getTopicAdmin().deleteTopic("events");
          default -> admin.getTopicAdmin().deleteSubscription("events", "billing");
        })
        .join();

    assertThatThrownBy(() -> steps.forEach(step -> step.write().get().join()))
        .hasMessageMatching(".*(CONFLICT|QUEUE_NOT_FOUND).*");

    assertThat(planCatalog(template.formatted(settingValue)))
        .anyMatch(step -> step.kind().equals(kind) && step.creates());
  }

  @Test
  void newTopicAcceptsNoSendBeforeItHasItsSubscriptions() throws IOException {
    applyCatalog("{'queues': [{'name': 'billing'}]}");

    planCatalog("{'topics': [{'name': 'events', 'subscriptions': [{'queue': 'billing'}]}]}")
        .get(0)
        .write()
        .get()
        .join();

    assertThat(admin.getTopicAdmin().getTopic("events").join().subscriptions()).hasSize(1);
  }

  @Test
  void topicIsNotCreatedIfOneOfItsSubscriptionsIsRefused() throws IOException {
    applyCatalog("{'queues': [{'name': 'billing'}, {'name': 'customs'}]}");
    CatalogPlan.Step creation =
        planCatalog(
                "{'topics': [{'name': 'events',"
                    + " 'subscriptions': [{'queue': 'billing'}, {'queue': 'customs'}]}]}")
            .get(0);
    admin.deleteQueue("customs").join();

    assertThatThrownBy(() -> creation.write().get().join()).hasMessageContaining("customs");
    assertThatThrownBy(() -> admin.getTopicAdmin().getTopic("events").join())
        .hasMessageContaining("QUEUE_NOT_FOUND");
  }

  @Test
  void repeatedCreationOfATopicRestoresNoDeletedSubscription() throws IOException {
    applyCatalog("{'queues': [{'name': 'billing'}]}");
    CatalogPlan.Step creation =
        planCatalog("{'topics': [{'name': 'events', 'subscriptions': [{'queue': 'billing'}]}]}")
            .get(0);
    creation.write().get().join();
    admin.getTopicAdmin().deleteSubscription("events", "billing").join();

    creation.write().get().join();

    assertThat(admin.getTopicAdmin().getTopic("events").join().subscriptions()).isEmpty();
  }

  private void applyCatalog(String catalog) throws IOException {
    for (CatalogPlan.Step step : planCatalog(catalog)) {
      step.write().get().join();
    }
  }

  private List<CatalogPlan.Step> planCatalog(String catalog) throws IOException {
    Path file = Files.writeString(directory.resolve("catalog.json"), catalog.replace('\'', '"'));
    return CatalogPlan.planSteps(admin, CatalogFile.readFile(file));
  }

  /** Each call runs the simulation until its future is done. */
  private Object wrapAsBlocking(Class<?> type, Object target) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          Object result = method.invoke(target, arguments);
          if (result instanceof CompletableFuture<?> future) {
            cluster.awaitResult(future.handle((value, failure) -> true));
            return future;
          }
          return wrapAsBlocking(method.getReturnType(), result);
        });
  }
}
