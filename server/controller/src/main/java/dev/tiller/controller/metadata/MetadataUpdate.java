package dev.tiller.controller.metadata;

import dev.tiller.controller.wire.MetadataRecord;
import java.util.List;

/**
 * Records that advance a copy of the metadata to a consistent later version.
 *
 * @param records in order of version
 * @param snapshot the records are all that exist, instead of those that changed
 */
public record MetadataUpdate(List<MetadataRecord> records, boolean snapshot) {
  /** Returns the version after the update, or 0 if it is empty. */
  public long getVersion() {
    return records.isEmpty() ? 0 : records.get(records.size() - 1).getVersion();
  }
}
