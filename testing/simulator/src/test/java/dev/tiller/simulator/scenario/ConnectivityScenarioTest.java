package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Network faults that never end, and under which the system must still make progress. */
class ConnectivityScenarioTest {
  private static final long DAY_MS = 86_400_000;
  private static final int SLOW_CONNECT_MS = 12_000;

  @ScenarioTest
  void aClientThatCannotReachTheLeaderSendsAndCommits(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    cutLink(pipeline, application.getProcess(), pipeline.listReplicas(INPUT).get(0), DAY_MS);

    sendAndCommit(pipeline, application);

    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void aClientChangesItsRelayWhenThatFails(Pipeline pipeline) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    Application application = pipeline.startApplication();
    cutLink(pipeline, application.getProcess(), replicas.get(0), DAY_MS);
    cutLink(pipeline, application.getProcess(), replicas.get(1), DAY_MS);
    Producer producer = sendAndCommit(pipeline, application);

    cutLink(pipeline, application.getProcess(), replicas.get(1), 0);
    cutLink(pipeline, application.getProcess(), replicas.get(2), DAY_MS);
    pipeline.awaitResult(producer.send(createMessage(KEY, "d")));
    pipeline.runUntil(() -> pipeline.readState(INPUT, KEY).equals("abcd"));

    pipeline.verifyEffects(Map.of(KEY, "abcd"));
  }

  @ScenarioTest
  void aClientLeavesItsRelayOnceTheLinkWorks(Pipeline pipeline) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    Application application = pipeline.startApplication();
    cutLink(pipeline, application.getProcess(), replicas.get(0), DAY_MS);
    Producer producer = sendAndCommit(pipeline, application);
    cutLink(pipeline, application.getProcess(), replicas.get(0), 0);
    for (String body : List.of("d", "e")) {
      pipeline.runForMs(6000);
      pipeline.awaitResult(producer.send(createMessage(KEY, body)));
    }
    pipeline.runUntil(() -> pipeline.readState(INPUT, KEY).equals("abcde"));

    cutLink(pipeline, application.getProcess(), replicas.get(1), DAY_MS);
    cutLink(pipeline, application.getProcess(), replicas.get(2), DAY_MS);
    pipeline.saveMessages(KEY, "f");
    pipeline.runForMs(500);

    assertThat(pipeline.readState(INPUT, KEY)).isEqualTo("abcdef");
    pipeline.verifyEffects(Map.of(KEY, "abcdef"));
  }

  @ScenarioTest
  void outputsReachALeaderThatTheirSourceCannotReach(Pipeline pipeline) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    pipeline.transferLeadership(pipeline.findShard(OUTPUT).shardId(), replicas.get(1));
    assertThat(pipeline.listReplicas(INPUT)).isEqualTo(replicas);
    cutLink(pipeline, replicas.get(0).getProcess(), replicas.get(1), DAY_MS);

    sendAndCommit(pipeline, pipeline.startApplication());
    pipeline.drainQueue(OUTPUT);

    assertThat(pipeline.readState(OUTPUT, KEY)).isEqualTo("abc");
  }

  @ScenarioTest
  void aBrokerThatCannotReachTheControllerLeaderStaysUp(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.transferLeadership(0, brokers.get(0));
    cutLink(pipeline, brokers.get(1).getProcess(), brokers.get(0), DAY_MS);

    pipeline.runForMs(10_000);

    assertThat(pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(false)).brokers())
        .allMatch(ClusterStatus.Broker::up);
  }

  /** A shard's new leader cannot serve without the catalog version that the shard has logged. */
  @ScenarioTest
  void aBrokerFetchesTheCatalogSoonAfterOneOfItsLinksHeals(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.transferLeadership(0, brokers.get(0));
    SimulatedBroker isolated = brokers.get(2);
    cutLink(pipeline, isolated.getProcess(), brokers.get(0), DAY_MS);
    cutLink(pipeline, isolated.getProcess(), brokers.get(1), DAY_MS);
    pipeline.awaitResult(pipeline.getAdmin().createQueue("new", QueueOptions.DEFAULT));
    pipeline.runForMs(2500);

    // The pending connects stay unanswered, as in TCP's retransmission backoff.
    cutLink(pipeline, isolated.getProcess(), brokers.get(1), 0);
    pipeline.runForMs(2500);

    assertThat(isolated.findBroker().getControlAgent().getCatalog().findQueueByName("new"))
        .isNotNull();
  }

  @ScenarioTest
  void aClusterRestartsAndServesWhenEveryHandshakeIsSlow(Pipeline pipeline) {
    pipeline.getNetwork().setConnectDelayMs(SLOW_CONNECT_MS);
    pipeline.listBrokers().forEach(broker -> broker.crashProcess(false));
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    Application application = pipeline.startApplication();
    // Requests time out sooner than a handshake ends, but the connections continue.
    pipeline.runUntil(
        () -> pipeline.awaitErrorCode(application.client().openProducerAsync("producer")) == null);
    pipeline.runUntil(
        () -> pipeline.awaitErrorCode(application.getRequests().readState(INPUT, KEY)) == null);

    sendAndCommit(pipeline, application);

    // The operator's client, which verifies, does not repeat a request that timed out.
    pipeline.getNetwork().setConnectDelayMs(0);

    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void aWorkerThatIsCutOffGetsNoGrantAfterItsFirstExpiry(Pipeline pipeline) {
    Application cutOff = pipeline.startApplication();
    cutOff.client().newWorker(INPUT).concurrency(64).start(Pipeline::stageEffects);
    pipeline.runForMs(2000);
    pipeline
        .listBrokers()
        .forEach(broker -> cutLink(pipeline, cutOff.getProcess(), broker, DAY_MS));
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(5L * Pipeline.LEASE_MS);

    List<Integer> attempts = new ArrayList<>();
    Application healthy = pipeline.startApplication();
    healthy
        .client()
        .newWorker(INPUT)
        .startAsync(healthy.createHandler(0, message -> attempts.add(message.attempt())));
    pipeline.runUntil(() -> !attempts.isEmpty());

    assertThat(attempts).containsExactly(2);
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }

  private static void cutLink(
      Pipeline pipeline, SimulatedProcess process, SimulatedBroker broker, long durationMs) {
    pipeline.blockPath(process, broker.getProcess(), durationMs);
    pipeline.blockPath(broker.getProcess(), process, durationMs);
  }

  /** Saves and commits {@code a}, {@code b} and {@code c} through one client. */
  private static Producer sendAndCommit(Pipeline pipeline, Application application) {
    Producer producer = pipeline.awaitResult(application.client().openProducerAsync("producer"));
    for (String body : List.of("a", "b", "c")) {
      pipeline.awaitResult(producer.send(createMessage(KEY, body)));
    }
    application.client().newWorker(INPUT).start(Pipeline::stageEffects);
    pipeline.runUntil(
        () ->
            pipeline
                .awaitResult(
                    application
                        .getRequests()
                        .readState(INPUT, KEY)
                        .exceptionally(failure -> Optional.empty()))
                .filter(state -> new String(state, UTF_8).equals("abc"))
                .isPresent());
    return producer;
  }
}
