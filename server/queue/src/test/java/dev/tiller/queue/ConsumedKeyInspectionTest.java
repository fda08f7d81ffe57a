package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker commits a key's first message while a request reads the key from disk. */
class ConsumedKeyInspectionTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("k");

  private final TestCluster cluster = new TestCluster();
  private final TestShard shard = cluster.getShard(DISPATCH);
  private RecordingCall commit;

  @BeforeEach
  void leaseFirstMessage() {
    cluster.sendMessages(DISPATCH, "k", "1", "2", "3");
    commit =
        new RecordingCall(
            PackedForms.packCommit(
                TestWorker.createCommit(cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant())),
            TestPrincipal.ADMIN);
  }

  @Test
  void peekListsTheRemainingMessages() {
    RecordingCall peek =
        startRequest(
            ShardAdminRequest.newBuilder().setPeekMessages(PeekMessages.newBuilder().setKey(KEY)));
    shard.service.onCall(commit);
    cluster.loop.runUntilIdle();

    assertThat(peek.getFinalResponse().getShardAdmin().getMessagesList())
        .map(message -> message.getMessage().getBody().toStringUtf8())
        .endsWith("2", "3");
  }

  @Test
  void descriptionNamesAFirstMessage() {
    RecordingCall describe =
        startRequest(
            ShardAdminRequest.newBuilder().setDescribeKey(DescribeKey.newBuilder().setKey(KEY)));
    // The message is read in the task that follows the search for delayed messages.
    cluster.loop.execute(() -> shard.service.onCall(commit));
    cluster.loop.runUntilIdle();

    assertThat(describe.getFinalResponse().getShardAdmin().getKeys(0).getHeadNumber()).isPositive();
  }

  private RecordingCall startRequest(ShardAdminRequest.Builder request) {
    request.getCursorBuilder().setRouteKey(getRouteKey(DISPATCH, "k"));
    RecordingCall call =
        new RecordingCall(Request.newBuilder().setShardAdmin(request).build(), TestPrincipal.ADMIN);
    shard.service.onCall(call);
    return call;
  }
}
