package dev.tiller.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.DirectoryLocation;
import dev.tiller.backup.ShardReader;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.queue.rows.Issuer;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three brokers with identical replicas of the controller and of three shards, each of which has
 * one queue. Every queue shard has had two leaders, and has the positions 10 to 19 pending.
 */
abstract class RecoveryFixture {
  static final int LEFT_QUEUE_ID = RouteKeys.toQueueId(2);
  static final int MIDDLE_QUEUE_ID = RouteKeys.toQueueId(1);
  static final int RIGHT_QUEUE_ID = RouteKeys.toQueueId(3);
  static final long LEFT_KEY = RouteKeys.ofHash(LEFT_QUEUE_ID, 1000);
  static final long RIGHT_KEY = RouteKeys.ofHash(RIGHT_QUEUE_ID, 1000);
  static final KeyRange LEFT = new KeyRange(0, RouteKeys.getQueueStart(MIDDLE_QUEUE_ID));
  static final KeyRange MIDDLE = new KeyRange(LEFT.end(), RouteKeys.getQueueStart(RIGHT_QUEUE_ID));
  static final KeyRange RIGHT = new KeyRange(MIDDLE.end(), RouteKeys.END_KEY);
  static final long FIRST_ISSUER_ID = 71;
  static final long LAST_ISSUER_ID = 73;
  static final ShardRow SHARD_ROW =
      ShardRow.newBuilder()
          .setEpoch(2)
          .setNextNumber(500)
          .setMinOutboxPosition(10)
          .setNextOutboxPosition(20)
          .addPositionIssuers(Issuer.newBuilder().setId(FIRST_ISSUER_ID).setFirstValue(5))
          .addPositionIssuers(Issuer.newBuilder().setId(LAST_ISSUER_ID).setFirstValue(15))
          .build();

  final List<FakeBroker> brokers = new ArrayList<>();

  /** The results of {@link #recoverCluster}. */
  RecoveryReport report;

  final Map<Integer, KeyRange> recoveredRanges = new LinkedHashMap<>();
  final NavigableMap<RowKey, ByteString> recoveredRows = new TreeMap<>();

  @TempDir Path backupDirectory;

  RecoveryFixture() {
    for (int id = 1; id <= 3; id++) {
      FakeBroker broker = new FakeBroker(id);
      brokers.add(broker);
      broker.addReplica(0, new KeyRange(RouteKeys.CONTROLLER_KEY, 0));
    }
    addRecord(MetadataRecord.newBuilder().setCluster(createCluster()));
    List<KeyRange> ranges = List.of(LEFT, MIDDLE, RIGHT);
    for (int id = 1; id <= 3; id++) {
      KeyRange range = ranges.get(id - 1);
      for (FakeBroker broker : brokers) {
        broker.addReplica(id, range).putRow(RowKey.of(Tables.SHARD, range.start()), SHARD_ROW);
      }
      addRecord(createShard(id, range));
      addRecord(
          MetadataRecord.newBuilder()
              .setBroker(BrokerRecord.newBuilder().setBrokerId(id).setAddress("host-" + id)));
    }
    addRecord(createQueue(LEFT_QUEUE_ID, "left"));
    addRecord(createQueue(MIDDLE_QUEUE_ID, "middle"));
    addRecord(createQueue(RIGHT_QUEUE_ID, "right"));
  }

  static ClusterRecord.Builder createCluster() {
    return ClusterRecord.newBuilder()
        .setClusterId("old")
        .setReplicaCount(3)
        .setLastShardId(3)
        .setLastQueueNumber(3);
  }

  static MetadataRecord.Builder createShard(int shardId, KeyRange range) {
    ShardRoute.Builder route =
        ShardRoute.newBuilder()
            .setShardId(shardId)
            .setStartKey(range.start())
            .setEndKey(range.end());
    return MetadataRecord.newBuilder().setShard(ShardRecord.newBuilder().setRoute(route));
  }

  static MetadataRecord.Builder createQueue(int queueId, String name) {
    QueueDescriptor.Builder queue = QueueDescriptor.newBuilder().setQueueId(queueId).setName(name);
    return MetadataRecord.newBuilder().setQueue(QueueRecord.newBuilder().setQueue(queue));
  }

  /** Adds a record to every cache and every replica of the controller. */
  void addRecord(MetadataRecord.Builder builder) {
    MetadataRecord record = builder.setVersion(brokers.get(0).cache.size() + 1L).build();
    brokers.forEach(broker -> broker.cache.add(record));
    listReplicas(0).forEach(replica -> replica.putRow(RecordKeys.getKey(record), record));
  }

  FakeReplica getReplica(int brokerId, int shardId) {
    return brokers.get(brokerId - 1).replicas.get(shardId);
  }

  List<FakeReplica> listReplicas(int shardId) {
    return brokers.stream()
        .flatMap(broker -> Stream.ofNullable(broker.replicas.get(shardId)))
        .toList();
  }

  void putRow(int shardId, RowKey key, MessageLite value) {
    listReplicas(shardId).forEach(replica -> replica.putRow(key, value));
  }

  /** Deletes a shard's replicas on the brokers 2 and 3, and returns the remaining one. */
  FakeReplica loseMajority(int shardId) {
    brokers.subList(1, 3).forEach(broker -> broker.replicas.remove(shardId));
    return getReplica(1, shardId);
  }

  Survey surveyBrokers() throws IOException {
    return new Survey(brokers, progress -> {});
  }

  void recoverCluster() throws IOException {
    writeAndReadBackup(new RecoveryPlan(surveyBrokers(), 0));
  }

  void writeAndReadBackup(RecoveryPlan plan) throws IOException {
    report = plan.getReport();
    DirectoryLocation location = new DirectoryLocation(backupDirectory);
    BackupReader backup =
        BackupReader.openBackup(location, plan.writeBackup(location, progress -> {}));
    readRows(backup);
  }

  /** Like {@link #recoverCluster}. The results omit the kept shards. */
  void recoverInPlace() throws IOException {
    DirectoryLocation location = new DirectoryLocation(backupDirectory);
    String recoveryId =
        RecoveryPlan.createCheckedPlan(surveyBrokers(), 0, true, progress -> {})
            .planInPlace()
            .writeFiles(location, progress -> {});
    readRows(BackupReader.findBackup(location, recoveryId).orElseThrow());
  }

  private void readRows(BackupReader backup) throws IOException {
    for (ShardBackup shard : backup.getManifest().getShardsList()) {
      if (shard.getFilesCount() == 0) {
        continue;
      }
      recoveredRanges.put(shard.getShardId(), new KeyRange(shard.getStartKey(), shard.getEndKey()));
      try (ShardReader reader = backup.openShard(shard)) {
        for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
          recoveredRows.put(row.key(), row.value());
        }
      }
    }
  }

  /** Returns each listed queue as {@code NAME:LOSS}. */
  List<String> listAffectedQueues() {
    return report.queues().stream().map(queue -> queue.name() + ":" + queue.loss()).toList();
  }

  List<String> listRepeatingQueues() {
    return report.queues().stream()
        .filter(RecoveryReport.AffectedQueue::mayRepeat)
        .map(RecoveryReport.AffectedQueue::name)
        .toList();
  }

  ShardRow getRecoveredShardRow(long startKey) {
    return RowCodec.parseRow(
        ShardRow.parser(), recoveredRows.get(RowKey.of(Tables.SHARD, startKey)));
  }

  QueueRow getRecoveredQueueRow(long routeKey) {
    return RowCodec.parseRow(
        QueueRow.parser(), recoveredRows.get(RowKey.of(Tables.QUEUE, routeKey)));
  }

  ClusterMetadata getRecoveredMetadata() {
    return ClusterMetadata.fromRecords(
        recoveredRows.entrySet().stream()
            .filter(row -> row.getKey().routeKey() == RouteKeys.CONTROLLER_KEY)
            .map(row -> RowCodec.parseRow(MetadataRecord.parser(), row.getValue()))
            .sorted(Comparator.comparingLong(MetadataRecord::getVersion))
            .toList());
  }

  static RowKey createRowKey(int table, long routeKey, String key) {
    return new RowKey(table, routeKey, ByteString.copyFromUtf8(key));
  }

  static RowKey createMessageKey(long routeKey, String key, long sequence) {
    return Tables.createKey(Tables.MESSAGE, routeKey, ByteString.copyFromUtf8(key), sequence);
  }

  /**
   * Encodes the outbox row of a prepared commit of {@code owner}, whose output has {@link
   * #RIGHT_KEY}.
   */
  static ByteString encodePrepare(long position, RowKey owner) {
    return encodePrepare(position, owner, RIGHT_KEY);
  }

  static ByteString encodePrepare(long position, RowKey owner, long outputRouteKey) {
    BufferWriter writer = BufferWriter.createOnHeap();
    writer.writeByte(2);
    writer.writeVarlong(position);
    writer.writeVarint(1);
    writer.writeByte(owner.table());
    writer.writeLong(owner.routeKey());
    writer.writeVarint(owner.suffix().size());
    writer.writeBytes(owner.suffix());
    writer.writeLong(outputRouteKey);
    writer.writeVarlong(7);
    writer.writeVarint(1);
    writer.writeShort(0);
    return writer.getWritten().copyToByteString();
  }

  /** Encodes the outbox row of a forwarded message. */
  static ByteString encodeRecord(long position, long routeKey) {
    BufferWriter writer = BufferWriter.createOnHeap();
    writer.writeByte(1);
    writer.writeVarlong(position);
    writer.writeShort(0);
    RecordView.writeContent(
        writer,
        MessageView.copyOf(OutgoingMessage.newBuilder().setRouteKey(routeKey).build()),
        null);
    return writer.getWritten().copyToByteString();
  }
}
