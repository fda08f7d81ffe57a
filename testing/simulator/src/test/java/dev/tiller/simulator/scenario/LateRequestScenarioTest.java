package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.proxy.ProtocolCalls;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.GetQueue;
import dev.tiller.protocol.wire.MoveTask;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.TopicRequest;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.network.SimulatedNetwork.SentRequest;
import dev.tiller.transport.EventLoop;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Delivers copies of every type of request that has an effect after a later conflicting one. */
class LateRequestScenarioTest {
  private static final List<Descriptor> UNIONS =
      List.of(
          Request.getDescriptor(),
          ShardAdminRequest.getDescriptor(),
          ControllerRequest.getDescriptor(),
          TopicRequest.getDescriptor(),
          AgentRequest.getDescriptor(),
          InternalRequest.getDescriptor(),
          TransferRequest.getDescriptor());

  private static final Set<String> CONTAINERS =
      parseNames("protobuf forwarded transfer shard_admin controller topic agent internal");

  private static final Set<String> READS =
      parseNames(
          """
          read_state ping get_routing lookup_queue get_metrics watch_leader_changes get_queue_stats
          peek_messages list_keys describe_key list_producers describe_producer list_states
          rank_queues list_workers get_queue list_queues get_cluster_status list_tokens get_token
          list_quotas describe_broker fetch_metadata list_replicas await_completion check_queue_id await_outbox
          check_migration_key check_isolation_claim get_incarnation query_depth_key get_topic list_topics
          """);

  /** They change nothing that is stored. {@code ForwardedDepthTest} has the expiry of depths. */
  private static final Set<String> RESERVATIONS =
      parseNames("usage_report reserve_deliveries reserve_depth release_depth_id");

  /**
   * They precede a {@link Pipeline}. {@code BootstrapTest} and {@code RestoreScenarioTest} deliver
   * them late.
   */
  private static final Set<String> BOOTSTRAP_STEPS =
      parseNames("prepare_bootstrap bootstrap_order load_backup");

  /** No client shows a cut. {@code CutRoundTest} delivers it late. */
  private static final Set<String> CUTS = parseNames("start_cut");

  /** They need a deleted queue's shards. {@code MergeScenarioTest} delivers them late. */
  private static final Set<String> MERGES = parseNames("retire_shard absorb_shards");

  static Stream<LateRequestCases.Case> listCases() {
    return LateRequestCases.listCases().stream();
  }

  @Test
  void everyRequestTypeIsAReadOrHasACase() {
    Set<String> types = new TreeSet<>();
    Stream.of(RequestType.values()).forEach(type -> types.add(getTypeName(type)));
    UNIONS.forEach(
        union ->
            union.getRealOneofs().get(0).getFields().forEach(field -> types.add(field.getName())));
    List.of(CONTAINERS, READS, RESERVATIONS, BOOTSTRAP_STEPS, CUTS, MERGES)
        .forEach(types::removeAll);

    assertThat(types)
        .hasSameElementsAs(
            LateRequestCases.listCases().stream().map(LateRequestCases.Case::type).toList());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void lateCopyChangesNothing(LateRequestCases.Case lateCase) {
    Pipeline pipeline =
        Pipeline.createConfiguredPipelines(LateRequestCases.SETTINGS).findFirst().orElseThrow();
    List<SentRequest> copies = new ArrayList<>();
    Runnable laterRequests = recordRequests(pipeline, lateCase, copies);
    assertThat(copies).isNotEmpty();
    laterRequests.run();
    pipeline.runForMs(500);
    List<Object> expectedState = readClusterState(pipeline);

    for (boolean fromBroker : List.of(false, true)) {
      sendCopies(pipeline, copies, fromBroker);
    }
    pipeline.runForMs(2000);

    assertThat(readClusterState(pipeline)).isEqualTo(expectedState);
  }

  private static Runnable recordRequests(
      Pipeline pipeline, LateRequestCases.Case lateCase, List<SentRequest> copies) {
    pipeline
        .getNetwork()
        .setRequestListener(
            request -> {
              if (getTypeName(request.body()).equals(lateCase.type())) {
                copies.add(request);
              }
            });
    Runnable laterRequests = lateCase.script().apply(new LateRequestCases(pipeline));
    pipeline.getNetwork().setRequestListener(null);
    return laterRequests;
  }

  /** Sends those of the brokers or the others, and reads no response. */
  static void sendCopies(Pipeline pipeline, List<SentRequest> copies, boolean fromBroker) {
    EventLoop loop = pipeline.startApplication().thread();
    ConnectionPool pool =
        new ConnectionPool(
            loop,
            pipeline.getNetwork(),
            () -> ProtocolVersion.createHello("").setFromBroker(fromBroker).build(),
            RouterSettings.DEFAULT);
    for (SentRequest copy : copies) {
      if (copy.sourceHost().startsWith("broker") == fromBroker) {
        loop.execute(
            () -> pool.send(copy.targetHost() + ":1", copy.shardId(), copy.body(), response -> {}));
      }
    }
  }

  /** Returns what an operator can see, apart from times and rates. */
  private static List<Object> readClusterState(Pipeline pipeline) {
    AdminClient admin = pipeline.getAdmin();
    List<Object> state = new ArrayList<>();
    ClusterStatus status = pipeline.awaitResult(admin.getClusterStatus(true));
    state.add(List.of(status.controllerReplicaCount(), status.balancingEnabled()));
    status.brokers().forEach(broker -> state.add(List.of(broker.brokerId(), broker.draining())));
    for (ClusterStatus.Shard shard : status.shards()) {
      state.add(List.of(shard.endKey(), new TreeSet<>(shard.replicaIds()), shard.leaderId()));
    }
    state.add(pipeline.awaitResult(admin.listTokens()));
    state.add(pipeline.awaitResult(admin.getQuotaAdmin().listQuotas()));
    state.add(listMoveTasks(pipeline));
    TopicAdmin topics = admin.getTopicAdmin();
    pipeline
        .awaitResult(topics.listTopics("", null, 100))
        .items()
        .forEach(topic -> state.add(pipeline.awaitResult(topics.getTopic(topic.name()))));
    state.add(List.copyOf(pipeline.getCluster().getBackups().getFiles().keySet()));
    state.add(getLastBackupTimeMs(pipeline.listBrokers().get(0)));
    pipeline
        .awaitResult(admin.getProducerAdmin().listProducers(100))
        .forEach(
            producer ->
                state.add(List.of(producer.name(), producer.epoch(), producer.nextSequence())));
    for (QueueInfo queue :
        pipeline.awaitResult(admin.listQueues(new QueueQuery("", "", "", 100))).queues()) {
      QueueStats stats = pipeline.getStats(queue.name());
      state.add(
          List.of(
              queue,
              stats.ready(),
              stats.leased(),
              stats.storedTotal(),
              stats.committedTotal(),
              stats.failedAttemptTotal(),
              pipeline.readState(queue.name(), Pipeline.KEY)));
      for (KeyInfo key :
          pipeline.awaitResult(admin.getMessageAdmin().listKeys(queue.name(), false, 100))) {
        state.add(
            List.of(
                key.headReference(),
                key.status(),
                key.holderWorkerId(),
                key.remaining().toHours()));
      }
    }
    return state;
  }

  private static long getLastBackupTimeMs(SimulatedBroker broker) {
    double ageSeconds = broker.findBroker().getControlAgent().getBackupAgeSeconds();
    return ageSeconds < 0
        ? 0
        : broker.getLoops().get(0).getWallClockMs() - Math.round(1000 * ageSeconds);
  }

  private static List<MoveTask> listMoveTasks(Pipeline pipeline) {
    ControllerRequest.Builder request =
        ControllerRequest.newBuilder().setGetQueue(GetQueue.newBuilder().setName(Pipeline.INPUT));
    return pipeline
        .awaitResult(
            new ProtocolCalls(pipeline.startApplication().client()).readController(request))
        .getQueue()
        .getMoveTasksList();
  }

  static String getTypeName(RequestBody body) {
    return body instanceof ProtobufRequest protobuf
        ? getTypeName(protobuf.request())
        : getTypeName(body.getType());
  }

  private static String getTypeName(RequestType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  private static String getTypeName(Message union) {
    FieldDescriptor field =
        union.getOneofFieldDescriptor(union.getDescriptorForType().getRealOneofs().get(0));
    if (!CONTAINERS.contains(field.getName())) {
      return field.getName();
    }
    try {
      return getTypeName(
          union.getField(field) instanceof Message body
              ? body
              : InternalRequest.parseFrom((ByteString) union.getField(field)));
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Set<String> parseNames(String names) {
    return Set.of(names.strip().split("\\s+"));
  }
}
