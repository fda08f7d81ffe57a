package dev.tiller.broker.server;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupLocations;
import dev.tiller.backup.LocationOpener;
import dev.tiller.protocol.wire.BackupStorage;
import java.io.IOException;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/** Tracks a broker's backup locations, so that its shutdown waits for no stalled request. */
final class OpenLocations implements LocationOpener {
  private final Set<BackupLocation> locations = Collections.newSetFromMap(new WeakHashMap<>());
  private boolean isCancelled;

  @Override
  public BackupLocation openLocation(BackupStorage storage) throws IOException {
    BackupLocation location = BackupLocations.openLocation(storage);
    synchronized (this) {
      locations.add(location);
      if (isCancelled) {
        location.cancelRequests();
      }
    }
    return location;
  }

  /** Cancels the requests of all present and later locations. */
  synchronized void cancelRequests() {
    isCancelled = true;
    locations.forEach(BackupLocation::cancelRequests);
  }
}
