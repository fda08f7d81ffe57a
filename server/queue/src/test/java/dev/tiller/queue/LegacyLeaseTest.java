package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import java.util.Map;
import java.util.function.UnaryOperator;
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
    commitState("other");

    Failure failure = commitStateAfterUpgrade().getFailure();

    assertThat(failure.getCode()).isEqualTo(FailureCode.LEASE_EXPIRED);
    assertThat(failure.getDetail()).contains("may have replaced");
  }

  /** The rows equal those after a deletion of the state, which must be refused. */
  @Test
  void firstStateOfAKeyIsRefusedInAQueueWithStates() throws InvalidProtocolBufferException {
    commitState("other");

    assertThat(commitStateAfterUpgrade().getFailure().getCode())
        .isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @Test
  void stateComputedFromADeletedStateIsRefused() throws InvalidProtocolBufferException {
    commitState("k");

    assertThat(
            commitStateAfterUpgrade(commit -> commit.setDeleteState(true)).getFailure().getCode())
        .isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  private void commitState(String key) {
    cluster.sendMessages(DISPATCH, key, "0");
    worker.commit(createCommit(worker.takeOnlyGrant()).setState(ByteString.copyFromUtf8("s")));
    worker.addCredit(1);
  }

  private Response commitStateAfterUpgrade() throws InvalidProtocolBufferException {
    return commitStateAfterUpgrade(UnaryOperator.identity());
  }

  private Response commitStateAfterUpgrade(UnaryOperator<Commit.Builder> editFirstCommit)
      throws InvalidProtocolBufferException {
    cluster.sendMessages(DISPATCH, "k", "1", "2");
    Grant grant = worker.takeOnlyGrant();
    worker.commit(editFirstCommit.apply(createCommit(grant).setMessageCount(1)));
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
