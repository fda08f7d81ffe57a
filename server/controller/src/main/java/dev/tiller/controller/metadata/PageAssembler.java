package dev.tiller.controller.metadata;

import dev.tiller.controller.wire.MetadataPage;
import dev.tiller.controller.wire.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects pages into a {@link MetadataUpdate}. A prefix of the pages is not a consistent state,
 * because it lacks each record that was changed again later. Owned by one loop.
 */
public final class PageAssembler {
  private final long baseVersion;
  private final List<MetadataRecord> records = new ArrayList<>();
  private boolean snapshot;
  private long cursor;
  private long sourceVersion;

  /** The update needs every tombstone above this version. */
  private long maxTombstoneHorizon;

  /** Starts an update of a copy that has {@code baseVersion}. */
  public PageAssembler(long baseVersion) {
    this.baseVersion = baseVersion;
    cursor = baseVersion;
    maxTombstoneHorizon = baseVersion;
  }

  /** Returns the version after which the next page must start. */
  public long getCursor() {
    return cursor;
  }

  /** Adds the page after the cursor. Returns the update, or null if it needs another page. */
  public @Nullable MetadataUpdate addPage(MetadataPage page) {
    boolean sourceRegressed = page.getVersion() < sourceVersion;
    sourceVersion = page.getVersion();
    if (sourceRegressed) {
      restartAssembly(false);
      return null;
    }
    if (page.getTombstoneHorizon() > maxTombstoneHorizon) {
      restartAssembly(true);
      return null;
    }
    for (MetadataRecord record : page.getRecordsList()) {
      records.add(record);
      cursor = record.getVersion();
    }
    return cursor >= sourceVersion ? new MetadataUpdate(records, snapshot) : null;
  }

  private void restartAssembly(boolean asSnapshot) {
    records.clear();
    snapshot = asSnapshot;
    cursor = asSnapshot ? 0 : baseVersion;
    maxTombstoneHorizon = asSnapshot ? sourceVersion : baseVersion;
  }
}
