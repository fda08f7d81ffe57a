package dev.tiller.client;

import static dev.tiller.protocol.wire.Request.BodyCase.LOOKUP_QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.Call;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A pending lookup keeps a send's messages, so the send must not end before its lookups. */
class PendingLookupTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void sendWithAnInvalidNameStartsNoLookup() {
    CompletableFuture<?> send = startSend("uncached", "invalid name");

    assertThat(cluster.takeCalls(LOOKUP_QUEUE)).isEmpty();
    assertThat(cluster.getErrorCode(send)).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void refusedLookupEndsTheSendAfterTheOthers() {
    CompletableFuture<?> send = startSend("forbidden", "uncached");
    List<Call> lookups = cluster.takeCalls(LOOKUP_QUEUE);

    lookups.get(0).fail(FailureCode.PERMISSION_DENIED, "no right");
    cluster.loop.runUntilIdle();
    assertThat(send).isNotDone();
    lookups.get(1).fail(FailureCode.QUEUE_NOT_FOUND, "no such queue");
    assertThat(cluster.getErrorCode(send)).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  private CompletableFuture<?> startSend(String... queues) {
    cluster.manualLookups = true;
    List<Message> messages =
        Stream.of(queues).map(queue -> Message.of(queue, "k", new byte[1])).toList();
    return cluster.client.getLowLevelClient().send("name", 1, 1, messages);
  }
}
