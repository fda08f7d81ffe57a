package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The row of a lease of data format 1 does not say whether a commit has changed the state. */
class LegacyLeaseTest {
  private final TestCluster cluster = new TestCluster();
  private final TestWorker worker =
      cluster.subscribeWorker(
          Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setMaxRunLength(2));

  @Test
  void firstStateOfAQueueIsAccepted() throws InvalidProtocolBufferException {
    assertThat(commitStateAfterUpgrade().hasCommit()).isTrue();
  }

  @Test
  void refusalDoesNotClaimThatTheStateWasReplaced() throws InvalidProtocolBufferException {
    cluster.sendMessages(DISPATCH, "other", "0");
    worker.commit(createCommit(worker.takeOnlyGrant()).setState(ByteString.copyFromUtf8("s")));
    worker.addCredit(1);

    Failure failure = commitStateAfterUpgrade().getFailure();

    assertThat(failure.getCode()).isEqualTo(FailureCode.LEASE_EXPIRED);
    assertThat(failure.getDetail()).contains("may have replaced");
  }

  private Response commitStateAfterUpgrade() throws InvalidProtocolBufferException {
    cluster.sendMessages(DISPATCH, "k", "1", "2");
    Grant grant = worker.takeOnlyGrant();
    worker.commit(createCommit(grant).setMessageCount(1));
    Map<RowKey, ByteString> rows = cluster.getShard(DISPATCH).rows;
    RowKey rowKey =
        new RowKey(Tables.KEY, grant.getLease().getRouteKey(), grant.getLease().getKey());
    KeyRow.Builder row = KeyRow.parseFrom(rows.get(rowKey)).toBuilder();
    row.getLeaseBuilder().clearStateUnchanged().clearPrincipalName();
    rows.put(rowKey, row.build().toByteString());
    cluster.failOver(DISPATCH);

    return worker
        .commit(
            createCommit(grant)
                .setFirstIndex(1)
                .setMessageCount(1)
                .setState(ByteString.copyFromUtf8("s")))
        .getFinalResponse();
  }
}
