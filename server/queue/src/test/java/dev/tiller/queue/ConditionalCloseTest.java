package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.SessionId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a shard can prove about the copies of a failed send. */
class ConditionalCloseTest {
  private static final OutgoingMessage MESSAGE = createMessage(DISPATCH, "k", "body");

  private final TestCluster cluster = new TestCluster();

  @Test
  void closeFencesTheOpenOfANameUnlessTheSequenceIsStored() {
    TestProducer producer = cluster.openProducer("relay");
    producer.send(1, MESSAGE);

    assertThat(getFailureCode(producer.closeUnlessStored(1))).isEqualTo(FailureCode.CONFLICT);
    assertThat(producer.send(2, MESSAGE).getFinalResponse().hasSend()).isTrue();
    assertUnstored(producer, 3);
    assertUnstored(producer, 3);

    assertThat(getFailureCode(producer.send(3, MESSAGE))).isEqualTo(FailureCode.FENCED_EPOCH);
    assertThat(cluster.openProducer("relay").getOpened().getNextSequence()).isEqualTo(3);
  }

  @Test
  void closeOfAnEndedEpochIgnoresItsSuccessorsAndDoesNotFenceThem() {
    TestProducer producer = cluster.openProducer("relay");
    producer.send(1, MESSAGE);
    cluster.openProducer("relay").send(2, MESSAGE);
    for (int index = 0; index < 20; index++) {
      cluster.openProducer("relay");
    }
    TestProducer successor = cluster.openProducer("relay");

    assertThat(getFailureCode(producer.closeUnlessStored(1))).isEqualTo(FailureCode.CONFLICT);
    assertUnstored(producer, 2);
    assertThat(successor.send(3, MESSAGE).getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void closeProvesNothingOnceTheEndOfItsEpochIsForgotten() {
    TestProducer producer = cluster.openProducer("relay");
    for (int sequence = 1; sequence <= 8; sequence++) {
      cluster.openProducer("relay").send(sequence, MESSAGE);
    }
    assertUnstored(producer, 1);

    cluster.openProducer("relay");

    assertThat(getFailureCode(producer.closeUnlessStored(1))).isEqualTo(FailureCode.CONFLICT);
  }

  @Test
  void closeProvesNothingAfterAReset() {
    TestProducer producer = cluster.openProducer("relay");
    SessionId.Builder id = producer.getOpened().getSession().toBuilder().clearNumber();
    TestProducer successor =
        new TestProducer(cluster, OpenSession.newBuilder().setSession(id).setResetSequence(5));

    assertThat(successor.getOpened().getNextSequence()).isEqualTo(5);
    assertThat(getFailureCode(producer.closeUnlessStored(9)))
        .isEqualTo(FailureCode.SESSION_EXPIRED);
  }

  @Test
  void closeOfANameRequiresTheOpenNumberTheEpochAndASequence() {
    TestProducer producer = cluster.openProducer("relay");
    SessionId id = producer.getOpened().getSession();
    CloseSession close =
        CloseSession.newBuilder().setSession(id).setEpoch(1).setUnstoredSequence(1).build();

    assertThat(
            List.of(
                close.toBuilder().clearEpoch(),
                close.toBuilder().clearUnstoredSequence(),
                close.toBuilder().setSession(id.toBuilder().clearNumber())))
        .map(
            invalid ->
                getFailureCode(
                    cluster.submitRequest(
                        id.getRouteKey(), Request.newBuilder().setCloseSession(invalid))))
        .containsOnly(FailureCode.INVALID_REQUEST);
    assertThat(producer.send(1, MESSAGE).getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void trimmedSessionReportsItsMinimumIdleTime() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.send(1, MESSAGE);
    cluster.loop.advanceMs(2 * TIMING.sessionRetentionMs());

    assertThat(List.of(producer.send(1, MESSAGE), producer.closeUnlessStored(1)))
        .map(call -> call.getFinalResponse().getFailure().getMinIdleMs())
        .containsOnly(TIMING.sessionRetentionMs());
  }

  private static void assertUnstored(TestProducer producer, long sequence) {
    assertThat(producer.closeUnlessStored(sequence).getFinalResponse().hasFailure()).isFalse();
  }
}
