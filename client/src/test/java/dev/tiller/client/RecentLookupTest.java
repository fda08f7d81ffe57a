package dev.tiller.client;

import static dev.tiller.client.internal.QueueDirectory.MAX_RECENT_AGE_MS;
import static dev.tiller.protocol.wire.Request.BodyCase.LOOKUP_QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.client.proxy.ProtocolCalls;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A proxy reads no queue settings from a lookup that started {@code MAX_RECENT_AGE_MS} ago. */
class RecentLookupTest {
  private static final int OLD_MAX_ATTEMPTS = 1;
  private static final int NEW_MAX_ATTEMPTS = 2;

  private final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void configureProxyClient() {
    ((DefaultClient) cluster.client).disableQueueCache();
    cluster.manualLookups = true;
  }

  @Test
  void recentLookupIsSharedWhilePendingAndAfterwards() {
    readMaxAttempts();
    Call lookup = cluster.takeCall(LOOKUP_QUEUE);
    cluster.loop.advanceMs(MAX_RECENT_AGE_MS - 1);

    CompletableFuture<Integer> joinedRead = readMaxAttempts();
    answerLookup(lookup, OLD_MAX_ATTEMPTS);

    assertThat(joinedRead).isCompletedWithValue(OLD_MAX_ATTEMPTS);
    assertThat(readMaxAttempts()).isCompletedWithValue(OLD_MAX_ATTEMPTS);
    assertThat(cluster.takeCalls(LOOKUP_QUEUE)).isEmpty();
  }

  @Test
  void olderPendingLookupAnswersNoLaterRead() {
    readMaxAttempts();
    Call oldLookup = cluster.takeCall(LOOKUP_QUEUE);
    cluster.loop.advanceMs(MAX_RECENT_AGE_MS);

    CompletableFuture<Integer> laterRead = readMaxAttempts();
    answerLookup(oldLookup, OLD_MAX_ATTEMPTS);

    assertThat(laterRead).isNotDone();
    answerLookup(cluster.takeCall(LOOKUP_QUEUE), NEW_MAX_ATTEMPTS);
    assertThat(laterRead).isCompletedWithValue(NEW_MAX_ATTEMPTS);
  }

  @Test
  void lateAnswerOfAnOlderLookupDoesNotReplaceANewerOne() {
    readMaxAttempts();
    Call oldLookup = cluster.takeCall(LOOKUP_QUEUE);
    cluster.loop.advanceMs(MAX_RECENT_AGE_MS);
    readMaxAttempts();

    answerLookup(cluster.takeCall(LOOKUP_QUEUE), NEW_MAX_ATTEMPTS);
    answerLookup(oldLookup, OLD_MAX_ATTEMPTS);

    assertThat(readMaxAttempts()).isCompletedWithValue(NEW_MAX_ATTEMPTS);
  }

  private CompletableFuture<Integer> readMaxAttempts() {
    CompletableFuture<QueueDescriptor> queue = new ProtocolCalls(cluster.client).lookUpQueue("a");
    cluster.loop.runUntilIdle();
    return queue.thenApply(descriptor -> descriptor.getSettings().getMaxAttempts());
  }

  private void answerLookup(Call lookup, int maxAttempts) {
    Response.Builder response = Response.newBuilder();
    response
        .getQueueBuilder()
        .setQueueId(ScriptedCluster.QUEUE_A)
        .getSettingsBuilder()
        .setMaxAttempts(maxAttempts);
    cluster.answerCall(lookup, response);
  }
}
