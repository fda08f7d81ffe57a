package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.wire.HeartbeatReply;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.ReplicaCommand;
import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.RemoveBroker;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves whose target changes before they end. */
class MoveReplanningTest {
  private static final int TARGET_ID = 7;

  private final FakeCluster cluster = FakeCluster.startCluster(6, 3);
  private final FakeShard shard = cluster.shards.get(10);
  private final ControllerRequest.Builder removal =
      ControllerRequest.newBuilder()
          .setRemoveBroker(RemoveBroker.newBuilder().setBrokerId(TARGET_ID));

  @BeforeEach
  void addEmptyBroker() {
    configureCluster(ConfigureCluster.newBuilder().setBalancingEnabled(false));
    cluster.addBrokers(1);
    cluster.setLeader(shard, 5);
    cluster.loop.advanceMs(2100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetIsNotDrainedUntilTheLeaderHasTheCancellation(boolean controllerFailsOver) {
    cluster.interceptor = call -> call.getRequest().hasController();
    startMove();
    cluster.executeRequest(FakeCluster.createDrainRequest(TARGET_ID));
    cluster.loop.advanceMs(2000);
    if (controllerFailsOver) {
      cluster.setLeader(cluster.shards.get(0), 2);
    }

    assertThat(shard.voterIds).contains(TARGET_ID);
    assertThat(cluster.getStatus().getBrokers(TARGET_ID - 1).getReplicaCount()).isEqualTo(1);
    assertRemovedOnlyAfterHeartbeatsResume();
  }

  @Test
  void leaderOfAnEarlierTermCannotConfirmACancellation() {
    cluster.movesPaused = true;
    startMove();
    cluster.executeRequest(FakeCluster.createDrainRequest(TARGET_ID));
    shard.term--;
    cluster.loop.advanceMs(10_000);

    assertThat(cluster.callController(removal).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);

    cluster.setLeader(shard, 6);
    cluster.loop.advanceMs(5000);
    cluster.executeRequest(removal);
  }

  @Test
  void lateCommandDoesNotResumeACancelledMove() {
    cluster.movesPaused = true;
    startMove();
    cluster.executeRequest(FakeCluster.createDrainRequest(TARGET_ID));
    cluster.loop.advanceMs(10_000);
    cluster.executeRequest(removal);
    long membershipIndex = shard.membershipIndex;

    cluster.interceptor =
        call -> {
          if (call.getRequest().hasController()) {
            cluster.loop.schedule(100, () -> replyWithMove(call));
          }
          return call.getRequest().hasController();
        };
    cluster.loop.advanceMs(1000);

    assertThat(shard.membershipIndex).isEqualTo(membershipIndex);
  }

  @Test
  void cancelsAMoveWhoseLearnerKnowsTheLeaderButCannotRespond() {
    cluster.movesPaused = true;
    startMove();
    cluster.getBroker(TARGET_ID).addReplica(shard);
    cluster.loop.advanceMs(20_000);
    assertThat(shard.getLearnerIds()).containsExactly(TARGET_ID);

    shard.inactiveLearnerIds = List.of(TARGET_ID);
    cluster.loop.advanceMs(20_000);

    assertThat(shard.getLearnerIds()).isEmpty();
  }

  private void assertRemovedOnlyAfterHeartbeatsResume() {
    assertThat(cluster.callController(removal).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
    cluster.interceptor = call -> false;
    cluster.loop.advanceMs(20_000);
    cluster.executeRequest(removal);
    assertThat(shard.voterIds).doesNotContain(TARGET_ID);
  }

  private void replyWithMove(Call heartbeatCall) {
    ReplicaCommand.Builder command = ReplicaCommand.newBuilder().setShardId(shard.shardId);
    command.getChangeMembershipBuilder().addAllTargetVoterIds(List.of(5, 6, TARGET_ID));
    InternalResponse reply =
        InternalResponse.newBuilder()
            .setHeartbeatReply(HeartbeatReply.newBuilder().addCommands(command))
            .build();
    heartbeatCall.respond(
        Response.newBuilder()
            .setController(ControllerResponse.newBuilder().setInternal(reply.toByteString())));
  }

  private void startMove() {
    cluster.executeRequest(ClusterOperationsTest.createMoveRequest(shard.shardId, 4, TARGET_ID));
    assertThat(shard.getLearnerIds()).containsExactly(TARGET_ID);
  }

  private void configureCluster(ConfigureCluster.Builder changes) {
    cluster.executeRequest(ControllerRequest.newBuilder().setConfigureCluster(changes));
  }
}
