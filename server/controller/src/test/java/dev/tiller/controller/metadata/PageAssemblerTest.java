package dev.tiller.controller.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageAssemblerTest {
  private static final int MAX_TOMBSTONE_COUNT = 3;

  @Test
  void pagesFromAChangingSourceAlwaysYieldOneOfItsStates() {
    RandomGenerator random = new SplittableRandom(1);
    ClusterMetadata source = new ClusterMetadata();
    ClusterMetadata copy = new ClusterMetadata();
    int snapshotCount = 0;
    for (int round = 0; round < 500; round++) {
      IntStream.rangeClosed(0, random.nextInt(20))
          .forEach(index -> changeRandomQueue(source, random));
      PageAssembler assembler = new PageAssembler(copy.getVersion());
      MetadataUpdate update = null;
      while (update == null) {
        changeRandomQueue(source, random);
        update = assembler.addPage(source.createPage(assembler.getCursor(), 4));
      }
      copy.applyUpdate(update);
      snapshotCount += update.snapshot() ? 1 : 0;

      assertThat(copy.listRecords()).isEqualTo(source.listRecords());
      assertThat(copy.getQueues()).isEqualTo(source.getQueues());
    }
    assertThat(snapshotCount).isBetween(50, 450);
  }

  @Test
  void restartsWhenTheSourceReturnsWithAnOlderCache() {
    RandomGenerator random = new SplittableRandom(2);
    ClusterMetadata source = new ClusterMetadata();
    IntStream.range(0, 30).forEach(index -> changeRandomQueue(source, random));
    ClusterMetadata olderSource = ClusterMetadata.fromRecords(source.listRecords());
    IntStream.range(0, 30).forEach(index -> changeRandomQueue(source, random));

    PageAssembler assembler = new PageAssembler(0);
    MetadataUpdate update = null;
    for (int pageIndex = 0; update == null; pageIndex++) {
      update =
          assembler.addPage(
              (pageIndex < 2 ? source : olderSource).createPage(assembler.getCursor(), 2));
    }

    assertThat(update.records()).isEqualTo(olderSource.listRecords());
  }

  private static void changeRandomQueue(ClusterMetadata metadata, RandomGenerator random) {
    String name = "queue" + random.nextInt(12);
    QueueRecord existing = metadata.getQueues().get(name);
    ClusterRecord.Builder cluster = metadata.getCluster().toBuilder();
    if (existing == null) {
      cluster.setLastQueueNumber(cluster.getLastQueueNumber() + 1);
      QueueDescriptor.Builder queue =
          QueueDescriptor.newBuilder()
              .setName(name)
              .setQueueId(RouteKeys.toQueueId(cluster.getLastQueueNumber()));
      appendRecord(
          metadata, MetadataRecord.newBuilder().setQueue(QueueRecord.newBuilder().setQueue(queue)));
    } else {
      appendRecord(
          metadata,
          MetadataRecord.newBuilder()
              .setDeleted(random.nextBoolean())
              .setQueue(existing.toBuilder().setExpectedSendsPerS(random.nextInt(1000))));
    }
    if (metadata.getTombstones().size() > MAX_TOMBSTONE_COUNT) {
      cluster.setTombstoneHorizon(metadata.getTombstones().firstKey());
    }
    appendRecord(metadata, MetadataRecord.newBuilder().setCluster(cluster));
  }

  private static void appendRecord(ClusterMetadata metadata, MetadataRecord.Builder record) {
    metadata.applyUpdate(
        new MetadataUpdate(List.of(record.setVersion(metadata.getVersion() + 1).build()), false));
  }
}
