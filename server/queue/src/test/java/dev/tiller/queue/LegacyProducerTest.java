package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.DeleteProducer;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.Test;

/** A producer's row of data format 1 does not say at which epoch its name was created. */
class LegacyProducerTest {
  private static final String NAME = "relay";
  private static final long HOME_KEY = RouteKeys.ofProducerName(NAME);

  private final TestCluster cluster = new TestCluster();

  @Test
  void epochThatMayBelongToADeletedNameIsRefusedAlsoAfterLaterOpens() {
    cluster.openProducer(NAME);
    cluster.callAdmin(
        HOME_KEY,
        ShardAdminRequest.newBuilder()
            .setDeleteProducer(DeleteProducer.newBuilder().setName(NAME).setEpoch(1)));
    storeLegacyRow(3);

    assertThat(getFailureCode(openProducer(1))).isEqualTo(FailureCode.SESSION_EXPIRED);
    assertThat(openProducer(2).getFinalResponse().getSessionOpened().getEpoch()).isEqualTo(4);
    assertThat(openProducer(1).getFinalResponse().getFailure().getDetail()).contains("0.1.0");
  }

  @Test
  void everyEpochIsAcceptedIfTheShardHasDeletedNoName() {
    storeLegacyRow(3);

    assertThat(openProducer(1).getFinalResponse().getSessionOpened().getEpoch()).isEqualTo(4);
  }

  private void storeLegacyRow(long epoch) {
    TestShard shard = cluster.findShard(HOME_KEY);
    shard.rows.put(
        new RowKey(Tables.NAMED_SESSION, HOME_KEY, ByteString.copyFromUtf8(NAME)),
        SessionRow.newBuilder()
            .setEpoch(epoch)
            .setOwner(TestPrincipal.ADMIN.getName())
            .build()
            .toByteString());
    shard.failOver();
    cluster.loop.runUntilIdle();
  }

  private RecordingCall openProducer(long previousEpoch) {
    OpenSession.Builder open = OpenSession.newBuilder().setPreviousEpoch(previousEpoch);
    open.getSessionBuilder().setName(NAME).setRouteKey(HOME_KEY);
    return new TestProducer(cluster, open).openCall;
  }
}
