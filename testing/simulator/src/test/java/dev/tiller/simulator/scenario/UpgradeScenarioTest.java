package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TimerChange;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.TimerSupport;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Ping;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.network.SimulatedNetwork.SentRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The feature level of new and upgraded clusters. */
class UpgradeScenarioTest {
  @Test
  void newClusterHasTheHighestLevel() {
    Pipeline pipeline = createPipeline(FeatureLevel.MAX);

    assertThat(pipeline.awaitErrorCode(requireLevel(pipeline.startApplication()))).isNull();
  }

  @Test
  void clientRefusesAFeatureOfAnInactiveLevel() {
    Pipeline pipeline = createPipeline(FeatureLevel.V3);

    assertThatThrownBy(() -> pipeline.awaitResult(requireLevel(pipeline.startApplication())))
        .hasMessageContaining("UNSUPPORTED_VERSION")
        .hasMessageContaining("a timer needs feature level 4, but the cluster is at level 3")
        .hasMessageContaining("tiller cluster upgrade");
  }

  /** A broker of release 0.3 would call these requests invalid. */
  @Test
  void quotasAndTheEndOfARotationNeedTheirLevel() {
    Pipeline pipeline = createPipeline(FeatureLevel.V3);

    assertThat(pipeline.awaitErrorCode(pipeline.getAdmin().getQuotaAdmin().listQuotas()))
        .isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    assertThat(pipeline.awaitErrorCode(pipeline.getAdmin().finishTokenRotation("worker")))
        .isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
  }

  @Test
  void upgradeEnablesTheFeaturesForAConnectedClient() {
    Pipeline pipeline = createPipeline(FeatureLevel.V3);
    List<Pipeline.Application> applications =
        pipeline.listBrokers().stream()
            .map(seed -> pipeline.startApplication(List.of(seed)))
            .toList();
    assertThat(applications)
        .map(application -> pipeline.awaitErrorCode(requireLevel(application)))
        .containsOnly(ErrorCode.UNSUPPORTED_VERSION);
    pipeline.saveMessages(Pipeline.KEY, "ab");

    pipeline.awaitResult(pipeline.getAdmin().upgradeCluster());

    applications.forEach(application -> pipeline.awaitResult(requireLevel(application)));
    assertThat(readStatus(pipeline).brokers())
        .allSatisfy(broker -> assertThat(broker.release()).matches("\\d+\\.\\d+\\.\\d+.*"));
    pipeline.verifyEffects(Map.of(Pipeline.KEY, "ab"));
  }

  @Test
  void workerOfUnknownReleaseGetsTimersOnlyUntilTheUpgrade() {
    Pipeline pipeline = createPipeline(FeatureLevel.V4);
    TillerClient proxy = pipeline.startApplication().client();
    Supplier<CompletableFuture<List<Delivery>>> receive =
        () ->
            ClientGroup.receiveForHost(
                proxy,
                "worker",
                Pipeline.INPUT,
                ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(2)),
                /* confirmsIsolation= */ true,
                TimerSupport.UNKNOWN);
    List<TimerChange> timers = List.of(TimerChange.set("t", Duration.ZERO, new byte[0]));
    pipeline.saveMessages(Pipeline.KEY, "a");
    for (int index = 0; index < 2; index++) {
      String lease = pipeline.awaitResult(receive.get()).get(0).lease();
      pipeline.awaitResult(
          pipeline
              .getCluster()
              .getOperatorClient()
              .getLowLevelClient()
              .commit(lease, 1, StateChange.KEEP, List.of(), timers));
    }

    pipeline.awaitResult(pipeline.getAdmin().upgradeCluster());

    assertThat(pipeline.awaitResult(receive.get())).isEmpty();
    assertThat(pipeline.awaitErrorCode(receive.get())).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    assertThat(pipeline.getStats(Pipeline.INPUT).failedAttemptTotal()).isZero();
  }

  @Test
  void refusedUpgradeHasNoEffectEvenIfItsRequestIsRepeatedLater() {
    Pipeline pipeline = createPipeline(FeatureLevel.V3);
    SimulatedBroker follower = findControllerFollower(pipeline);
    follower.crashProcess(false);
    pipeline.runForMs(10_000);
    List<SentRequest> copies = new ArrayList<>();
    pipeline
        .getNetwork()
        .setRequestListener(
            request -> {
              if (ProtobufRequest.unwrapRequest(request.body())
                  .getController()
                  .hasUpgradeCluster()) {
                copies.add(request);
              }
            });

    assertThatThrownBy(() -> pipeline.awaitResult(pipeline.getAdmin().upgradeCluster()))
        .hasMessageContaining("CONFLICT")
        .hasMessageContaining("are down");

    pipeline.getNetwork().setRequestListener(null);
    follower.startProcess();
    pipeline.runForMs(60_000);
    assertThat(copies).isNotEmpty();
    LateRequestScenarioTest.sendCopies(pipeline, copies, false);
    pipeline.runForMs(5000);
    assertThat(readStatus(pipeline).requiredProtocolVersion()).isEqualTo(3);
  }

  @Test
  void levelRisesOnlyOnceEveryBrokerHasSavedTheRequiredVersion() {
    Pipeline pipeline = createPipeline(FeatureLevel.V3);
    SimulatedBroker follower = findControllerFollower(pipeline);
    follower.crashProcess(false);

    assertThatThrownBy(() -> pipeline.awaitResult(pipeline.getAdmin().upgradeCluster()))
        .hasMessageContaining("OUTCOME_UNKNOWN");
    assertThat(readStatus(pipeline))
        .extracting(ClusterStatus::featureLevel, ClusterStatus::requiredProtocolVersion)
        .containsExactly(3, FeatureLevel.MAX);

    // Another leader takes the second step, without a request.
    pipeline.listBrokers().forEach(broker -> broker.crashProcess(false));
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(20_000);
    assertThat(readStatus(pipeline).featureLevel()).isEqualTo(FeatureLevel.MAX);
  }

  @Test
  void upgradeDisconnectsOldBrokersButNotOldClients() {
    Pipeline pipeline = createPipeline(FeatureLevel.V3);
    ConnectionPool oldBroker = connectWithVersion3(pipeline, true);
    ConnectionPool oldClient = connectWithVersion3(pipeline, false);
    assertThat(sendPing(pipeline, oldBroker).hasFailure()).isFalse();
    assertThat(sendPing(pipeline, oldClient).hasFailure()).isFalse();

    pipeline.awaitResult(pipeline.getAdmin().upgradeCluster());

    assertThat(sendPing(pipeline, oldClient).hasFailure()).isFalse();
    assertThat(sendPing(pipeline, connectWithVersion3(pipeline, false)).hasFailure()).isFalse();
    for (ConnectionPool pool : List.of(oldBroker, connectWithVersion3(pipeline, true))) {
      assertThat(sendPing(pipeline, pool).getFailure().getDetail())
          .contains("requires protocol version " + FeatureLevel.MAX);
    }
  }

  private static ConnectionPool connectWithVersion3(Pipeline pipeline, boolean fromBroker) {
    Hello hello =
        Hello.newBuilder().setMinVersion(3).setMaxVersion(3).setFromBroker(fromBroker).build();
    return new ConnectionPool(
        pipeline.startApplication().thread(),
        pipeline.getNetwork(),
        () -> hello,
        RouterSettings.DEFAULT);
  }

  private static Response sendPing(Pipeline pipeline, ConnectionPool pool) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    Request.Builder ping = Request.newBuilder().setPing(Ping.getDefaultInstance());
    pool.send("broker1:1", ping, response::complete);
    return pipeline.awaitResult(response);
  }

  private static SimulatedBroker findControllerFollower(Pipeline pipeline) {
    return pipeline
        .listBrokers()
        .get(readStatus(pipeline).controllerLeaderId() % Pipeline.BROKER_COUNT);
  }

  private static ClusterStatus readStatus(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(false));
  }

  private static Pipeline createPipeline(int level) {
    return Pipeline.createConfiguredPipelines(
            Map.of("control.initial-feature-level", Integer.toString(level)))
        .findFirst()
        .orElseThrow();
  }

  private static CompletableFuture<Void> requireLevel(Pipeline.Application application) {
    return ClientGroup.requireFeatureLevel(application.client(), FeatureLevel.V4, "a timer");
  }
}
