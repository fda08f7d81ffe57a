package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.QUEUE_A;
import static dev.tiller.client.ScriptedCluster.createGrant;
import static dev.tiller.protocol.packed.RequestType.COMMIT;
import static dev.tiller.protocol.packed.RequestType.UPDATE_SUBSCRIPTION;
import static dev.tiller.protocol.wire.Request.BodyCase.NACK;
import static dev.tiller.protocol.wire.Request.BodyCase.SUBSCRIBE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commit window of 4 MiB bounds what the runs of a worker stage beyond their messages. */
class RunLengthTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, 256",
    "1, 1, 13000, 256",
    "30, 1, 13000, 10",
    "30, 200000, 200000, 256",
    "30, 1, 200000, 1"
  })
  void runsOfAWorkerShareItsWindow(
      int runCount, int messageBytes, int outputBytes, int expectedLength) {
    cluster
        .client
        .newWorker("a")
        .concurrency(32)
        .start((message, transaction) -> transaction.send("b", null, new byte[outputBytes]));
    Call subscription = cluster.takeCall(SUBSCRIBE);
    for (int token = 1; token <= runCount; token++) {
      cluster.deliverGrants(
          subscription, 1000, createGrant(QUEUE_A, token, "x".repeat(messageBytes)));
    }

    Call update = Iterables.getLast(cluster.takeCalls(UPDATE_SUBSCRIPTION));
    assertThat(PackedForms.unpackUpdate(update).getMaxRunLength()).isEqualTo(expectedLength);
  }

  @Test
  void runEndsOnceItsOutputsFillTheWindow() {
    deliverLongRun((message, transaction) -> transaction.send("b", null, new byte[1 << 20]));

    for (List<Call> commits = cluster.takeCalls(COMMIT);
        !commits.isEmpty();
        commits = cluster.takeCalls(COMMIT)) {
      commits.forEach(cluster::acceptCall);
    }

    Nack nack = cluster.takeCall(NACK).getRequest().getNack();
    assertThat(nack.getIndex()).isEqualTo(4);
    assertThat(nack.getUnattempted()).isTrue();
  }

  @Test
  void largeStatesShortenNoRun() {
    deliverLongRun(
        (message, transaction) -> transaction.setState(new byte[Limits.MAX_STATE_BYTES]));

    assertThat(PackedForms.unpackCommit(cluster.takeCall(COMMIT)).getMessageCount()).isEqualTo(100);
    Call update = cluster.takeCall(UPDATE_SUBSCRIPTION);
    assertThat(PackedForms.unpackUpdate(update).getMaxRunLength()).isEqualTo(256);
  }

  private void deliverLongRun(Handler handler) {
    cluster.client.newWorker("a").start(handler);
    String[] bodies = Collections.nCopies(100, "x").toArray(String[]::new);
    cluster.deliverGrants(cluster.takeCall(SUBSCRIBE), 0, createGrant(QUEUE_A, 1, bodies));
  }
}
