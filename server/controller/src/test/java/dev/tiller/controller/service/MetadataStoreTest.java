package dev.tiller.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MetadataStoreTest {
  private static final int RECORD_COUNT = 5000;

  private final ManualEventLoop loop = new ManualEventLoop();

  /** The loop's timers include the Raft tick, which sends the leader's heartbeats. */
  @Test
  void timersRunWhileALargeCatalogLoads() {
    NavigableMap<RowKey, ByteString> rows = new TreeMap<>();
    for (int version = 1; version <= RECORD_COUNT; version++) {
      MetadataRecord.Builder record = MetadataRecord.newBuilder().setVersion(version);
      record.getQuotaBuilder().setPrefix("team-" + version);
      rows.put(RecordKeys.getKey(record.build()), record.build().toByteString());
    }
    MetadataStore store =
        new MetadataStore(new InMemoryRowStore(loop, rows), ControlSettings.DEFAULT);
    List<Long> observedVersions = new ArrayList<>();

    store.loadRecords(loop, () -> {});
    sampleVersions(store, observedVersions, 100);
    loop.advanceMs(1000);

    assertThat(observedVersions).endsWith((long) RECORD_COUNT);
    assertThat(observedVersions).anyMatch(version -> version > 0 && version < RECORD_COUNT);
  }

  /** A deposed leader commits nothing, so it sends no shard a cut number or drain of its own. */
  @Test
  void committedClusterOmitsUncommittedWrites() {
    InMemoryRowStore rows = new InMemoryRowStore(loop, new TreeMap<>());
    MetadataStore store = new MetadataStore(rows, ControlSettings.DEFAULT);
    store.putCluster(ClusterRecord.newBuilder().setCutNumber(1));
    loop.advanceMs(10);

    rows.setCommitsPaused(true);
    store.putCluster(ClusterRecord.newBuilder().setCutNumber(2));
    loop.advanceMs(10);
    assertThat(store.getCommittedCluster().getCutNumber()).isEqualTo(1);

    rows.setCommitsPaused(false);
    loop.advanceMs(10);
    assertThat(store.getCommittedCluster().getCutNumber()).isEqualTo(2);
  }

  private void sampleVersions(MetadataStore store, List<Long> versions, int sampleCount) {
    versions.add(store.getMetadata().getVersion());
    if (sampleCount > 1) {
      loop.scheduleNanos(1, () -> sampleVersions(store, versions, sampleCount - 1));
    }
  }
}
