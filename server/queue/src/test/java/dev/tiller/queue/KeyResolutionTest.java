package dev.tiller.queue;

import static dev.tiller.queue.TestCatalog.LEASE_MS;
import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.KeyStatus;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.ResolveKey;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.shard.DiskReserve;
import dev.tiller.testsupport.RecordingCall;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyResolutionTest {
  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceIsStaleOnceTheSameMessageIsParkedAgain(boolean discard) {
    cluster.sendMessages(DISPATCH, "k", "poison");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    worker.nack(worker.takeOnlyGrant(), Nack.newBuilder().setAction(Nack.Action.PARK));
    KeyDescription staleKey = describeKey();
    assertThat(resolveKey(staleKey, /* discard= */ false).hasFailure()).isFalse();
    worker.nack(worker.takeOnlyGrant(), Nack.newBuilder().setAction(Nack.Action.PARK));
    KeyDescription currentKey = describeKey();
    cluster.failOver(DISPATCH);

    assertThat(resolveKey(staleKey, discard).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
    assertThat(describeKey().getStatus()).isEqualTo(KeyStatus.KEY_STATUS_PARKED);
    assertThat(resolveKey(currentKey, discard).hasFailure()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"poison", "poison,next"})
  void failingKeyWithoutABackoffCanBeDiscarded(String text) {
    List<String> bodies = Arrays.asList(text.split(",", -1));
    cluster.sendMessages(DISPATCH, "k", bodies.toArray(String[]::new));
    cluster.subscribeWorker(DISPATCH, 1);
    cluster.loop.advanceMs(2 * LEASE_MS);
    KeyDescription key = describeKey();
    assertThat(key.getStatus()).isEqualTo(KeyStatus.KEY_STATUS_READY);

    assertThat(resolveKey(key, /* discard= */ true).hasFailure()).isFalse();
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages())
        .isEqualTo(bodies.subList(1, bodies.size()));
  }

  @Test
  void keyThatHasNotFailedOrIsLeasedAgainIsRefused() {
    cluster.sendMessages(DISPATCH, "k", "poison");
    assertThat(resolveKey(describeKey(), /* discard= */ true).getFailure().getDetail())
        .contains("no failed attempt");
    cluster.subscribeWorker(DISPATCH, 1);
    cluster.subscribeWorker(DISPATCH, 1);
    cluster.loop.advanceMs(LEASE_MS * 3 / 2);

    assertThat(resolveKey(describeKey(), /* discard= */ true).getFailure().getDetail())
        .contains("is leased");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvedKeyDoesNotWaitForAnotherKeysIsolatedAttempt(boolean discard) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(2));
    cluster.sendMessages(DISPATCH, "holder", "first");
    cluster.sendMessages(DISPATCH, "k", "poison", "next");
    cluster.subscribeWorker(DISPATCH, 2);
    cluster.loop.advanceMs(2 * LEASE_MS);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    cluster.loop.advanceMs(2 * TestCluster.TIMING.tickMs());
    assertThat(TestWorker.getBodies(worker.takeGrants())).containsExactly("first");

    assertThat(resolveKey(describeKey(), discard).hasFailure()).isFalse();
    cluster.loop.advanceMs(TestCluster.TIMING.tickMs());

    assertThat(TestWorker.getBodies(worker.takeGrants()))
        .containsExactly(discard ? "next" : "poison");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadLetterOrDiscardReturnsTheAllowanceOfALowDiskReserve(boolean discard) {
    cluster.catalog.editSettings(
        DISPATCH,
        settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(discard ? 0 : BILLING));
    cluster.sendMessages(AUDIT, "a", "1", "2");
    cluster.getShard(DISPATCH).store.setDiskReserve(DiskReserve.LOW);
    TestWorker upstream = cluster.subscribeWorker(AUDIT, 2);
    OutgoingMessage output = TestCluster.createMessage(DISPATCH, "k", "x".repeat(70_000));
    upstream.commit(upstream.takeOnlyGrant(), output);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    cluster.loop.advanceMs(500);

    worker.nack(worker.takeOnlyGrant());
    if (discard) {
      assertThat(resolveKey(describeKey(), true).hasFailure()).isFalse();
    }
    cluster.loop.advanceMs(500);

    assertThat(upstream.commit(upstream.takeOnlyGrant(), output).getFinalResponse().hasCommit())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvedKeyDoesNotWaitForAFullOutbox(boolean discard) {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(BILLING));
    cluster.sendMessages(DISPATCH, "k", "poison", "next");
    cluster.getShard(BILLING).setReachable(false);
    OutgoingMessage[] messages = new OutgoingMessage[500];
    Arrays.fill(messages, TestCluster.createMessage(BILLING, "b", ""));
    RecordingCall send;
    do {
      send = cluster.openProducer(DISPATCH).send(1, messages);
      cluster.loop.advanceMs(10);
    } while (!send.isEnded());
    assertThat(TestCluster.getFailureCode(send)).isEqualTo(FailureCode.OVERLOADED);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    worker.nack(worker.takeOnlyGrant());
    cluster.loop.advanceMs(TestCluster.TIMING.tickMs());

    assertThat(resolveKey(describeKey(), discard).hasFailure()).isFalse();
    cluster.loop.advanceMs(2 * TestCluster.TIMING.tickMs());

    assertThat(TestWorker.getBodies(worker.takeGrants()))
        .containsExactly(discard ? "next" : "poison");
  }

  private KeyDescription describeKey() {
    DescribeKey.Builder describe = DescribeKey.newBuilder().setKey(ByteString.copyFromUtf8("k"));
    return cluster
        .callAdmin(
            getRouteKey(DISPATCH, "k"), ShardAdminRequest.newBuilder().setDescribeKey(describe))
        .getShardAdmin()
        .getKeys(0);
  }

  private Response resolveKey(KeyDescription key, boolean discard) {
    ResolveKey.Builder resolve =
        ResolveKey.newBuilder()
            .setKey(key.getKey())
            .setHeadNumber(key.getHeadArrivalNumber())
            .setFailureNumber(key.getFailureNumber())
            .setDiscard(discard);
    return cluster.callAdmin(
        key.getRouteKey(), ShardAdminRequest.newBuilder().setResolveKey(resolve));
  }
}
