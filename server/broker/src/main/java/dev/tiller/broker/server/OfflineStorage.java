package dev.tiller.broker.server;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.storage.directory.DataDirectory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The writable storage of a broker that does not run, with the default settings. */
public final class OfflineStorage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OfflineStorage.class);

  private final ThreadPools pools = new ThreadPools(OfflineStorage::logFailure);
  private final DataDirectory directory;

  /** Locks {@code dataDirectory} until {@link #close}. */
  public OfflineStorage(Path dataDirectory) {
    directory = DataDirectory.open(dataDirectory);
  }

  public HostStorage createHostStorage() {
    return new DiskStorage(
        directory,
        BrokerSettings.DEFAULT,
        pools,
        new SimpleMeterRegistry(),
        OfflineStorage::logFailure);
  }

  @Override
  public void close() {
    pools.stopPools();
    directory.close();
  }

  /** The background threads only prepare WAL segments, which a stopped broker does not need. */
  private static void logFailure(Throwable failure) {
    LOG.warn("A background task of the storage failed", failure);
  }
}
