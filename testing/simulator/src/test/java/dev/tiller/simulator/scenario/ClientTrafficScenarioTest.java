package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The requests for metadata that each of many separate clients makes. */
class ClientTrafficScenarioTest {
  private static final int CACHED_COUNT = ClientSettings.Tuning.DEFAULT.maxOutputLookups();

  private final List<String> lookedUpNames = new ArrayList<>();
  private final List<TillerException> errors = new ArrayList<>();

  @ScenarioTest
  void idleClientReceivesATableOnlyAfterTheBrokersChange(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    pipeline.runForMs(1000);
    List<Routing> views = new ArrayList<>();
    pipeline.getNetwork().setRoutingListener(application.getProcess(), views::add);

    pipeline.runForMs(50_000);
    assertThat(views).isNotEmpty().allMatch(view -> view.getSerializedSize() < 8);

    pipeline.addBroker();
    pipeline.runForMs(100_000);
    assertThat(views)
        .filteredOn(view -> view.getShardsCount() > 0)
        .singleElement()
        .extracting(Routing::getBrokersCount)
        .isEqualTo(Pipeline.BROKER_COUNT + 1);
  }

  @ScenarioTest
  void producerThatWasIdleDuringASplitStopsSendingThroughTheParent(Pipeline pipeline) {
    Producer producer = pipeline.startApplication().client().openProducer();
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "a")));
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(INPUT)).id();
    long splitKey = RouteKeys.ofKey(queueId, ByteString.copyFromUtf8(KEY));
    pipeline.awaitResult(
        pipeline.getAdmin().splitShard(pipeline.findShard(INPUT).shardId(), splitKey));
    pipeline.runForMs(3000);
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "b")));
    pipeline.runForMs(1000);
    List<Integer> shardIds = new ArrayList<>();
    pipeline
        .getNetwork()
        .setRequestListener(
            sent -> {
              if (sent.body() instanceof SendView) {
                shardIds.add(sent.shardId());
              }
            });

    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "c")));

    assertThat(shardIds).containsOnly(pipeline.findShard(INPUT).shardId());
    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void workerWithManyOutputQueuesCommitsWithoutLookups(Pipeline pipeline) {
    startWorkerWithFullCache(pipeline);

    emitToQueues(pipeline, "cached-0," + OUTPUT + ",cached-1");

    assertThat(lookedUpNames).isEmpty();
    assertThat(errors).isEmpty();
    assertThat(pipeline.getStats(OUTPUT).ready()).isEqualTo(1);
    assertThat(pipeline.getStats("cached-0").ready()).isEqualTo(2);
    assertThat(pipeline.getStats("cached-1").ready()).isEqualTo(2);
  }

  @ScenarioTest
  void namedOutputReachesARecreatedQueue(Pipeline pipeline) {
    startWorkerWithFullCache(pipeline);
    emitToQueues(pipeline, OUTPUT);
    pipeline.awaitResult(pipeline.getAdmin().deleteQueue(OUTPUT));
    pipeline.awaitResult(pipeline.getAdmin().createQueue(OUTPUT, QueueOptions.DEFAULT));

    emitToQueues(pipeline, OUTPUT);

    assertThat(errors).isEmpty();
    assertThat(pipeline.getStats(OUTPUT).ready()).isEqualTo(1);
  }

  @ScenarioTest
  void commitThatNamesAMissingQueueStoresNoOutput(Pipeline pipeline) {
    startWorkerWithFullCache(pipeline);

    pipeline.saveMessage(Pipeline.createMessage(KEY, OUTPUT + ",missing"));
    pipeline.runUntil(() -> !errors.isEmpty());

    assertThat(errors.get(0).getCode()).isEqualTo(ErrorCode.QUEUE_NOT_FOUND);
    assertThat(errors.get(0)).hasMessageContaining("\"missing\"");
    assertThat(pipeline.getStats(OUTPUT).ready()).isZero();
  }

  /** The worker emits one message to each of the queues that an input's body lists. */
  private void startWorkerWithFullCache(Pipeline pipeline) {
    List<String> names =
        IntStream.range(0, CACHED_COUNT).mapToObj(index -> "cached-" + index).toList();
    pipeline.awaitResult(
        CompletableFuture.allOf(
            names.stream()
                .map(name -> pipeline.getAdmin().createQueue(name, QueueOptions.DEFAULT))
                .toArray(CompletableFuture[]::new)));
    Application application = pipeline.startApplication();
    TillerClient client = application.client();
    client
        .newWorker(INPUT)
        .onError(error -> errors.add((TillerException) error))
        .start(
            (message, transaction) -> {
              for (String queue : Pipeline.decodeBody(message).split(",", -1)) {
                transaction.send(queue, KEY, "a".getBytes(UTF_8));
              }
            });
    for (String name : names) {
      pipeline.saveMessage(Pipeline.createMessage(KEY, name));
    }
    awaitEmptyInput(pipeline);
    pipeline
        .getNetwork()
        .setRequestListener(
            sent -> {
              String name = ProtobufRequest.unwrapRequest(sent.body()).getLookupQueue().getName();
              if (!name.isEmpty() && sent.sourceHost().equals(application.getProcess().getHost())) {
                lookedUpNames.add(name);
              }
            });
  }

  private static void emitToQueues(Pipeline pipeline, String queues) {
    pipeline.saveMessage(Pipeline.createMessage(KEY, queues));
    awaitEmptyInput(pipeline);
  }

  private static void awaitEmptyInput(Pipeline pipeline) {
    pipeline.runUntil(
        () -> pipeline.getStats(INPUT).ready() + pipeline.getStats(INPUT).leased() == 0);
    pipeline.runForMs(1000);
  }
}
