package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CatalogRepairTest extends RecoveryFixture {
  private static final int LATER_QUEUE_ID = RouteKeys.toQueueId(4);
  private static final QueueRow USED_QUEUE_ROW = QueueRow.newBuilder().setStoredTotal(1).build();

  @Test
  void cacheThatIsNewerThanTheControllerIsUsed() throws IOException {
    loseMajority(0);
    brokers.get(2).cache.add(createQueue(LATER_QUEUE_ID, "later").setVersion(50).build());

    recoverCluster();

    assertThat(getRecoveredMetadata().getQueues()).containsKey("later");
    assertThat(report.metadataMayBeBehind()).isTrue();
    assertThat(report.queues()).isEmpty();
  }

  @Test
  void controllerThatIsNewerThanEveryCacheIsUsed() throws IOException {
    MetadataRecord record = createQueue(LATER_QUEUE_ID, "later").setVersion(50).build();
    putRow(0, RecordKeys.getKey(record), record);

    recoverCluster();

    assertThat(getRecoveredMetadata().getQueues()).containsKey("later");
    assertThat(report.isExact()).isTrue();
  }

  @Test
  void cachesReplaceAControllerWithoutReplicas() throws IOException {
    brokers.forEach(broker -> broker.replicas.remove(0));

    recoverCluster();

    assertThat(getRecoveredMetadata().getQueues()).containsOnlyKeys("left", "middle", "right");
    assertThat(report.metadataMayBeBehind()).isTrue();
  }

  @Test
  void shardThatHasLoggedALaterVersionShowsOlderCopies() throws IOException {
    putRow(1, RowKey.of(Tables.SHARD, 0), SHARD_ROW.toBuilder().setMinCatalogVersion(50).build());

    recoverCluster();

    assertThat(report.rollbackEvidence()).startsWith("shard 0 lacks metadata");
  }

  @Test
  void unknownQueuesWithRowsOrOutputsAreCreatedAndTheirNumbersAreNotIssuedAgain()
      throws IOException {
    int destinationId = RouteKeys.toQueueId(7);
    loseMajority(0);
    putRow(1, RowKey.of(Tables.QUEUE, RouteKeys.getQueueStart(LATER_QUEUE_ID)), USED_QUEUE_ROW);
    ByteString output = encodeRecord(10, RouteKeys.getQueueStart(destinationId));
    listReplicas(1)
        .forEach(replica -> replica.rows.put(Tables.createKey(Tables.OUTBOX, 0, 10), output));

    recoverCluster();

    assertThat(report.createdQueues())
        .containsExactly("recovered-" + LATER_QUEUE_ID, "recovered-" + destinationId);
    assertThat(getRecoveredMetadata().getQueues().keySet()).containsAll(report.createdQueues());
    assertThat(getRecoveredMetadata().getCluster().getLastQueueNumber()).isEqualTo(7);
  }

  @Test
  void rowsOfADeletedQueueDoNotReviveIt() throws IOException {
    putRow(1, RowKey.of(Tables.QUEUE, RouteKeys.getQueueStart(LEFT_QUEUE_ID)), USED_QUEUE_ROW);
    addRecord(createQueue(LEFT_QUEUE_ID, "left").setDeleted(true));

    recoverCluster();

    assertThat(getRecoveredMetadata().getQueues()).containsOnlyKeys("middle", "right");
    assertThat(report.isExact()).isTrue();
  }

  @Test
  void topicWithRowsIsNotAnUnknownQueue() throws IOException {
    String catalogName = Topics.toCatalogName("events");
    MetadataRecord.Builder topic = createQueue(LATER_QUEUE_ID, catalogName);
    topic.getQueueBuilder().getQueueBuilder().getTopicBuilder();
    addRecord(topic);
    putRow(1, RowKey.of(Tables.QUEUE, RouteKeys.getQueueStart(LATER_QUEUE_ID)), USED_QUEUE_ROW);

    recoverCluster();

    assertThat(getRecoveredMetadata().getTopics()).containsOnlyKeys(catalogName);
    assertThat(report.createdQueues()).isEmpty();
    assertThat(report.isExact()).isTrue();
  }

  @Test
  void rowOfASplitInsideAnUnusedQueueIdCreatesNoQueue() throws IOException {
    putRow(
        1,
        RowKey.of(Tables.QUEUE, RouteKeys.getQueueStart(LATER_QUEUE_ID)),
        QueueRow.getDefaultInstance());

    recoverCluster();

    assertThat(report.createdQueues()).isEmpty();
    assertThat(report.isExact()).isTrue();
  }

  @Test
  void partOfAnUnknownQueueWithoutTotalsIsFoundByItsKeys() throws IOException {
    long routeKey = RouteKeys.getQueueStart(LATER_QUEUE_ID);
    putRow(1, RowKey.of(Tables.QUEUE, routeKey), QueueRow.getDefaultInstance());
    putRow(1, RowKey.of(Tables.KEY, routeKey + 1), KeyRow.getDefaultInstance());

    recoverCluster();

    assertThat(report.createdQueues()).containsExactly("recovered-" + LATER_QUEUE_ID);
  }

  @Test
  void replicaCountGoesIntoTheBackup() throws IOException {
    writeAndReadBackup(new RecoveryPlan(surveyBrokers(), 5));

    assertThat(getRecoveredMetadata().getCluster().getReplicaCount()).isEqualTo(5);
  }
}
