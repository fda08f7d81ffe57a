package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Another cluster takes over the addresses that a client knows. */
class ClusterIdentityScenarioTest {
  private static final String UNRELATED_QUEUE = "unrelated";

  @ScenarioTest
  void aSendIsNotSavedInAnotherCluster(Pipeline pipeline) {
    Producer producer =
        openProducer(pipeline, pipeline.startApplication().client(), Pipeline.INPUT);
    eraseBrokers(pipeline);
    AdminClient otherCluster = initOtherCluster(pipeline);

    verifyRefusal(pipeline, producer.send(createMessage(KEY, "b")), otherCluster);
  }

  @ScenarioTest
  void aSendIsNotSavedByABrokerThatJoinsAnotherClusterAfterTheHandshake(Pipeline pipeline) {
    Producer producer =
        openProducer(pipeline, pipeline.startApplication().client(), Pipeline.INPUT);
    eraseBrokers(pipeline);
    CompletableFuture<?> send = producer.send(createMessage(KEY, "b"));
    pipeline.runForMs(2000);

    verifyRefusal(pipeline, send, initOtherCluster(pipeline));
  }

  private static void verifyRefusal(
      Pipeline pipeline, CompletableFuture<?> send, AdminClient otherCluster) {
    assertThatThrownBy(() -> pipeline.awaitResult(send))
        .hasMessageContaining("the broker belongs to cluster");
    assertThat(
            pipeline
                .awaitResult(otherCluster.getMessageAdmin().getQueueStats(UNRELATED_QUEUE))
                .storedTotal())
        .isEqualTo(1);
  }

  private static void eraseBrokers(Pipeline pipeline) {
    for (SimulatedBroker broker : pipeline.listBrokers()) {
      broker.crashProcess(false);
      broker.getDisk().eraseData();
    }
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
  }

  /** Its queue and producer have the same IDs as those of the first cluster. */
  private static AdminClient initOtherCluster(Pipeline pipeline) {
    TillerClient client = pipeline.startApplication().client();
    AdminClient admin = client.getAdminClient();
    List<String> addresses = pipeline.listBrokers().stream().map(broker -> broker + ":1").toList();
    pipeline.awaitResult(admin.initCluster(addresses, ClusterOptions.DEFAULT));
    pipeline.awaitResult(admin.createQueue(UNRELATED_QUEUE, QueueOptions.DEFAULT));
    openProducer(pipeline, client, UNRELATED_QUEUE);
    return admin;
  }

  private static Producer openProducer(Pipeline pipeline, TillerClient client, String queue) {
    Producer producer = pipeline.awaitResult(client.openProducerAsync("producer"));
    pipeline.awaitResult(producer.send(queue, KEY, new byte[0]));
    return producer;
  }
}
