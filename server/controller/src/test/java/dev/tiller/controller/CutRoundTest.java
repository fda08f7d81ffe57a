package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.StartCut;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.Test;

class CutRoundTest {
  private static final ControllerRequest START_CUT =
      ControllerRequest.newBuilder()
          .setInternal(
              InternalRequest.newBuilder()
                  .setStartCut(StartCut.getDefaultInstance())
                  .build()
                  .toByteString())
          .build();

  private final FakeCluster cluster = FakeCluster.startCluster(3, 1);
  private final FakeShard shard = cluster.shards.get(1);

  @Test
  void everyQueueShardHasTheAnsweredNumber() throws InvalidProtocolBufferException {
    long firstNumber = readCutNumber(startCut());
    long secondNumber = readCutNumber(startCut());

    assertThat(secondNumber).isGreaterThan(firstNumber);
    assertThat(cluster.shards.values())
        .filteredOn(other -> other.shardId != RouteKeys.CONTROLLER_SHARD_ID)
        .allMatch(other -> other.cutNumber == secondNumber);
  }

  /** Metadata that is read earlier could lack a version that the shard logs before its cut. */
  @Test
  void answerWaitsForEveryShard() throws InvalidProtocolBufferException {
    int leaderId = shard.leaderId;
    shard.leaderId = 0;
    RecordingCall call = startCut();
    cluster.loop.advanceMs(200);
    assertThat(call.isEnded()).isFalse();

    shard.leaderId = leaderId;

    assertThat(readCutNumber(call)).isEqualTo(shard.cutNumber);
  }

  @Test
  void roundEndsAtTheNextOneOrAtItsTimeout() {
    shard.leaderId = 0;
    RecordingCall first = startCut();
    RecordingCall second = startCut();

    assertThat(cluster.awaitResponse(first).getFailure().getCode()).isEqualTo(FailureCode.CONFLICT);
    assertThat(cluster.awaitResponse(second).getFailure().getDetail())
        .contains("shard 1 did not commit");
  }

  @Test
  void lateCopyStartsNoCut() throws InvalidProtocolBufferException {
    Ticket ticket =
        cluster.awaitResponse(attemptCut(Ticket.getDefaultInstance())).getFailure().getTicket();
    long cutNumber = readCutNumber(attemptCut(ticket));

    assertThat(cluster.awaitResponse(attemptCut(ticket)).getFailure().getCode())
        .isEqualTo(FailureCode.STALE_TICKET);
    assertThat(shard.cutNumber).isEqualTo(cutNumber);
  }

  private RecordingCall startCut() {
    return cluster.startControllerCall(START_CUT.toBuilder(), TestPrincipal.BROKER);
  }

  private RecordingCall attemptCut(Ticket ticket) {
    return cluster.startControllerAttempt(START_CUT.toBuilder(), ticket, TestPrincipal.BROKER);
  }

  private long readCutNumber(RecordingCall call) throws InvalidProtocolBufferException {
    Response response = cluster.awaitResponse(call);
    assertThat(response.getFailure().getDetail()).isEmpty();
    return InternalResponse.parseFrom(response.getController().getInternal()).getCutNumber();
  }
}
