package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TimerChange;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.protocol.packed.ProtobufRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class QuotaScenarioTest {
  private static final int BODY_BYTES = 2000;
  private static final int MESSAGE_COUNT = 10;
  private static final QuotaLimits BYTE_LIMIT =
      new QuotaLimits((long) MESSAGE_COUNT * BODY_BYTES, null, null);
  private static final int MEASUREMENT_MS = 3000;

  @ScenarioTest
  void fullQuotaRefusesSendsAcrossAFailoverAndASplitUntilAPurge(Pipeline pipeline) {
    setQuota(pipeline, INPUT, BYTE_LIMIT);
    pipeline.runForMs(MEASUREMENT_MS);
    assertThat(fillQueue(pipeline, INPUT)).isEqualTo(MESSAGE_COUNT);

    pipeline.replaceLeader(INPUT);
    pipeline.runForMs(MEASUREMENT_MS);
    assertThat(fillQueue(pipeline, INPUT)).isZero();
    pipeline.awaitResult(pipeline.getAdmin().splitShard(pipeline.findShard(INPUT).shardId()));
    pipeline.runForMs(MEASUREMENT_MS);
    assertThat(fillQueue(pipeline, INPUT)).isZero();
    assertThat(readQuota(pipeline).usedBytes()).isBetween(20_000L, 22_000L);
    assertThat(sendMessage(pipeline, OUTPUT, KEY)).isNull();

    pipeline.awaitResult(pipeline.getAdmin().getMessageAdmin().purgeQueue(INPUT, count -> {}));
    pipeline.runForMs(MEASUREMENT_MS);
    assertThat(readQuota(pipeline).usedBytes()).isZero();
    assertThat(sendMessage(pipeline, INPUT, KEY)).isNull();
  }

  @ScenarioTest
  void earlierStatesAndTimersCountUntilTheirQueueIsDeleted(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    List<TimerChange> timers = List.of(TimerChange.set("t", Duration.ofDays(1), new byte[12_000]));
    pipeline.awaitResult(
        getRequests(pipeline)
            .commit(
                receiveMessage(pipeline).lease(),
                1,
                StateChange.set(new byte[9000]),
                List.of(),
                timers));
    setQuota(pipeline, INPUT, BYTE_LIMIT);
    pipeline.runForMs(MEASUREMENT_MS);
    assertThat(readQuota(pipeline).usedBytes()).isBetween(21_000L, 22_000L);
    assertThat(fillQueue(pipeline, INPUT)).isZero();

    pipeline.awaitResult(pipeline.getAdmin().deleteQueue(INPUT));
    pipeline.runForMs(MEASUREMENT_MS);
    assertThat(readQuota(pipeline).usedBytes()).isZero();
  }

  @ScenarioTest
  void workerWaitsForTheQuotaOfItsOutputsWithoutUsingAttempts(Pipeline pipeline) {
    pipeline.awaitResult(
        pipeline.getAdmin().updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(1)));
    setQuota(pipeline, OUTPUT, BYTE_LIMIT);
    fillQueue(pipeline, OUTPUT);
    pipeline.runForMs(MEASUREMENT_MS);
    pipeline.saveMessages(KEY, "abcdef");
    pipeline
        .startApplication()
        .client()
        .newWorker(INPUT)
        .onError(error -> {})
        .start(Pipeline::stageEffects);
    pipeline.runForMs(MEASUREMENT_MS);
    pipeline.saveMessages("late", "a");
    pipeline.runForMs(4 * MEASUREMENT_MS);
    assertThat(pipeline.readState(INPUT, "late")).isEmpty();
    assertThat(pipeline.getStats(INPUT).failedAttemptTotal()).isZero();

    pipeline.awaitResult(pipeline.getAdmin().getQuotaAdmin().deleteQuota(OUTPUT));
    pipeline.verifyEffects(Map.of(KEY, "abcdef", "late", "a"));
  }

  @ScenarioTest
  void fullQuotaAdmitsOnlyCommitsThatDoNotGrow(Pipeline pipeline) {
    setQuota(pipeline, INPUT, BYTE_LIMIT);
    pipeline.runForMs(MEASUREMENT_MS);
    fillQueue(pipeline, INPUT);
    String lease = receiveMessage(pipeline).lease();

    assertThat(
            pipeline.awaitErrorCode(
                getRequests(pipeline)
                    .commit(lease, StateChange.set(new byte[2 * BODY_BYTES]), List.of())))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    List<Message> outputs = List.of(Message.of(OUTPUT, KEY, new byte[2 * BODY_BYTES]));
    assertThat(
            pipeline.awaitErrorCode(
                getRequests(pipeline)
                    .commit(lease, StateChange.set(new byte[BODY_BYTES / 2]), outputs)))
        .isNull();
  }

  @ScenarioTest
  void refusedCommitUsesNoAttemptAfterAFailover(Pipeline pipeline) {
    pipeline.awaitResult(
        pipeline
            .getAdmin()
            .updateQueue(INPUT, QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMinutes(1))));
    setQuota(pipeline, INPUT, BYTE_LIMIT);
    pipeline.runForMs(MEASUREMENT_MS);
    fillQueue(pipeline, INPUT);
    String lease = receiveMessage(pipeline).lease();
    StateChange state = StateChange.set(new byte[2 * BODY_BYTES]);
    assertThat(pipeline.awaitErrorCode(getRequests(pipeline).commit(lease, state, List.of())))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);

    pipeline.replaceLeader(INPUT);
    pipeline.awaitResult(getRequests(pipeline).nack(lease, null, "refused"));

    assertThat(receiveMessage(pipeline).attempt()).isEqualTo(1);
  }

  @ScenarioTest
  void fullQuotaAdmitsACommitThatReplacesATimerOrPublishesElsewhere(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().getTopicAdmin().putTopic(INPUT + "-events"));
    pipeline.awaitResult(
        pipeline.getAdmin().getTopicAdmin().putSubscription(INPUT + "-events", OUTPUT, Map.of()));
    pipeline.saveMessages(KEY, "abcde");
    List<TimerChange> timer = List.of(TimerChange.set("t", Duration.ofDays(1), new byte[30_000]));
    assertThat(commitNext(pipeline, StateChange.KEEP, List.of(), timer)).isNull();
    setQuota(pipeline, INPUT, new QuotaLimits(1L, null, null));
    pipeline.runForMs(MEASUREMENT_MS);

    assertThat(commitNext(pipeline, StateChange.KEEP, List.of(), timer)).isNull();
    StateChange state = StateChange.set(new byte[BODY_BYTES]);
    assertThat(commitNext(pipeline, state, List.of(), List.of(TimerChange.cancel("t")))).isNull();
    List<Message> event = List.of(Message.toTopic(INPUT + "-events", KEY, new byte[BODY_BYTES]));
    assertThat(commitNext(pipeline, StateChange.KEEP, event, List.of())).isNull();

    pipeline.awaitResult(
        pipeline.getAdmin().getTopicAdmin().putSubscription(INPUT + "-events", INPUT, Map.of()));
    assertThat(commitNext(pipeline, StateChange.KEEP, event, List.of()))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
  }

  @ScenarioTest
  void raisedQuotaAdmitsASendInAShardThatHasNotUsedIt(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().createQueue("team.a", QueueOptions.DEFAULT));
    pipeline.awaitResult(pipeline.getAdmin().createQueue("team.b", QueueOptions.DEFAULT));
    setQuota(pipeline, "team.", BYTE_LIMIT);
    fillQueue(pipeline, "team.a");
    pipeline.runForMs(3 * MEASUREMENT_MS);

    setQuota(pipeline, "team.", new QuotaLimits(1L << 30, null, null));

    assertThat(sendMessage(pipeline, "team.b", KEY)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "Shards learn of each other's usage only from the controller",
      withExceptions = AssertionFailedError.class)
  void shardsShareTheByteLimitWithoutTheController() {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    pipeline.awaitResult(pipeline.getAdmin().createQueue("team.a", QueueOptions.DEFAULT));
    pipeline.awaitResult(pipeline.getAdmin().createQueue("team.b", QueueOptions.DEFAULT));
    setQuota(pipeline, "team.", BYTE_LIMIT);
    pipeline.runForMs(MEASUREMENT_MS);
    pipeline
        .getNetwork()
        .setRequestDelayFunction(
            body -> ProtobufRequest.unwrapRequest(body).hasController() ? 600_000 : 0);

    fillQueue(pipeline, "team.a");
    pipeline.runForMs(3 * MEASUREMENT_MS);

    assertThat(fillQueue(pipeline, "team.b")).isZero();
  }

  @ScenarioTest
  void shardsShareTheSendRate(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().createQueue("team.a", QueueOptions.DEFAULT));
    pipeline.awaitResult(pipeline.getAdmin().createQueue("team.b", QueueOptions.DEFAULT));
    setQuota(pipeline, "team.", new QuotaLimits(null, null, 40));
    assertThat(pipeline.findShard("team.a").shardId())
        .isNotEqualTo(pipeline.findShard("team.b").shardId());
    int[] savedCount = {0};
    for (String queue : List.of("team.a", "team.b")) {
      repeatSend(pipeline.startApplication().client().openProducer(), queue, () -> savedCount[0]++);
    }
    pipeline.runForMs(MEASUREMENT_MS);
    savedCount[0] = 0;

    pipeline.runForMs(10_000);

    assertThat(savedCount[0]).isBetween(340, 460);
  }

  @ScenarioTest
  void queueCountIncludesTopicsAndPrefixesCannotOverlap(Pipeline pipeline) {
    AdminClient admin = pipeline.getAdmin();
    setQuota(pipeline, "in", new QuotaLimits(null, 2, null));
    pipeline.awaitResult(admin.getTopicAdmin().putTopic("invoices"));

    assertThat(pipeline.awaitErrorCode(admin.createQueue("inbox", QueueOptions.DEFAULT)))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(pipeline.awaitErrorCode(admin.createQueue("other", QueueOptions.DEFAULT))).isNull();
    assertThat(pipeline.awaitErrorCode(admin.getQuotaAdmin().setQuota("inbox", BYTE_LIMIT)))
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(
            pipeline.awaitErrorCode(
                admin.getQuotaAdmin().setQuota("in", new QuotaLimits(-1L, null, null))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(readQuota(pipeline).queueCount()).isEqualTo(2);
  }

  private static void setQuota(Pipeline pipeline, String prefix, QuotaLimits limits) {
    pipeline.awaitResult(pipeline.getAdmin().getQuotaAdmin().setQuota(prefix, limits));
  }

  private static QuotaInfo readQuota(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getAdmin().getQuotaAdmin().listQuotas()).get(0);
  }

  /** Returns the number of messages that were saved before the first refusal. */
  private static int fillQueue(Pipeline pipeline, String queue) {
    for (int count = 0; count <= 2 * MESSAGE_COUNT; count++) {
      ErrorCode code = sendMessage(pipeline, queue, "filler");
      if (code != null) {
        assertThat(code).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
        return count;
      }
    }
    throw new AssertionError("the quota refused no send");
  }

  private static @Nullable ErrorCode sendMessage(Pipeline pipeline, String queue, String key) {
    Producer producer = pipeline.getCluster().getOperatorClient().openProducer();
    return pipeline.awaitErrorCode(producer.send(queue, key, new byte[BODY_BYTES]));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends the sends, which the count shows.
  private static void repeatSend(Producer producer, String queue, Runnable onSaved) {
    producer
        .send(queue, KEY, new byte[1])
        .thenRun(
            () -> {
              onSaved.run();
              repeatSend(producer, queue, onSaved);
            });
  }

  private static @Nullable ErrorCode commitNext(
      Pipeline pipeline, StateChange state, List<Message> outputs, List<TimerChange> timers) {
    return pipeline.awaitErrorCode(
        getRequests(pipeline).commit(receiveMessage(pipeline).lease(), 1, state, outputs, timers));
  }

  private static LowLevelClient getRequests(Pipeline pipeline) {
    return pipeline.getCluster().getOperatorClient().getLowLevelClient();
  }

  private static Delivery receiveMessage(Pipeline pipeline) {
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(5));
    return pipeline.awaitResult(getRequests(pipeline).receive(INPUT, options)).get(0);
  }
}
