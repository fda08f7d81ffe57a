package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

class RedriveScenarioTest {
  private static final String DEAD = "dead";
  private static final int OUTAGE_MS = 9000;

  @ScenarioTest
  void firstCursorMovesNoLaterMessageOfAnyShard(Pipeline pipeline) {
    int queueId =
        pipeline.awaitResult(pipeline.getAdmin().createQueue(DEAD, QueueOptions.DEFAULT)).id();
    pipeline.awaitResult(
        pipeline
            .getAdmin()
            .splitShard(pipeline.findShard(DEAD).shardId(), RouteKeys.ofHash(queueId, 1 << 31)));
    Runnable sender =
        () ->
            IntStream.range(0, 20)
                .forEach(index -> pipeline.saveMessage(Message.of(DEAD, "k" + index, new byte[1])));
    sender.run();
    MessageAdmin admin = pipeline.getAdmin().getMessageAdmin();
    RedriveOptions options = RedriveOptions.DEFAULT.withTargetQueue(INPUT);
    RedriveResult first =
        pipeline.awaitResult(admin.redriveMessages(DEAD, options.withMaxCount(0), count -> {}));
    sender.run();
    pipeline.replaceLeader(DEAD);

    RedriveResult late =
        pipeline.awaitResult(
            admin.redriveMessages(DEAD, options.withCursor(first.cursor()), count -> {}));

    assertThat(first.movedCount()).isZero();
    assertThat(late).isEqualTo(new RedriveResult(20, 0, null, null));
  }

  @ScenarioTest
  void firstCursorWaitsUntilTheShardKnowsANewTarget(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().createQueue(DEAD, QueueOptions.DEFAULT));
    MessageAdmin admin = pipeline.getAdmin().getMessageAdmin();
    RedriveOptions start = RedriveOptions.DEFAULT.withMaxCount(0);
    for (int index = 0; index < 12; index++) {
      pipeline.replaceLeader(DEAD);
      pipeline.saveMessage(Message.of(DEAD, KEY, new byte[1]));
      String cursor =
          pipeline.awaitResult(admin.redriveMessages(DEAD, start, count -> {})).cursor();
      String target = "target" + index;
      pipeline.awaitResult(pipeline.getAdmin().createQueue(target, QueueOptions.DEFAULT));

      RedriveOptions options = RedriveOptions.DEFAULT.withTargetQueue(target).withCursor(cursor);

      assertThat(pipeline.awaitResult(admin.redriveMessages(DEAD, options, count -> {})))
          .isEqualTo(new RedriveResult(1, 0, null, null));
    }
  }

  @ScenarioTest
  void continuationCountsTheStepWhoseReplyWasLostBeforeAFailover(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().createQueue(DEAD, QueueOptions.DEFAULT));
    Stream.of("a", "b", "c")
        .forEach(body -> pipeline.saveMessage(Message.of(DEAD, KEY, body.getBytes(UTF_8))));
    List<SimulatedBroker> replicas = pipeline.listReplicas(DEAD);
    Application application = pipeline.startApplication(replicas.subList(1, replicas.size()));
    MessageAdmin admin = application.client().getAdminClient().getMessageAdmin();
    RedriveOptions options = RedriveOptions.DEFAULT.withTargetQueue(INPUT);
    RedriveResult first =
        pipeline.awaitResult(admin.redriveMessages(DEAD, options.withMaxCount(1), count -> {}));

    // A follower still answers the lookups of the queues, so the step is transmitted.
    pipeline.blockPath(replicas.get(0).getProcess(), application.getProcess(), OUTAGE_MS);
    var interrupted = admin.redriveMessages(DEAD, options.withCursor(first.cursor()), count -> {});
    pipeline.runForMs(500);
    pipeline.blockReplies(application, OUTAGE_MS);
    RedriveResult unknown = pipeline.awaitResult(interrupted);
    assertThat(unknown.failure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(pipeline.getStats(INPUT).ready()).isGreaterThan(1);
    pipeline.replaceLeader(DEAD);
    RedriveResult last =
        pipeline.awaitResult(
            admin.redriveMessages(DEAD, options.withCursor(unknown.cursor()), count -> {}));

    assertThat(List.of(first, unknown, last))
        .map(RedriveResult::movedCount)
        .containsExactly(1L, 0L, 2L);
    assertThat(last.cursor()).isNull();
    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }
}
