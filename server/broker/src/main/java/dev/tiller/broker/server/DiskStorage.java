package dev.tiller.broker.server;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.directory.DataDirectory;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.IntervalFlushPacer;
import dev.tiller.storage.wal.RecordHandler;
import dev.tiller.storage.wal.WalEnvironment;
import dev.tiller.storage.wal.WriteAheadLog;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;

/** A broker's storage in a real data directory. */
record DiskStorage(
    DataDirectory directory,
    BrokerSettings settings,
    ThreadPools pools,
    MeterRegistry meterRegistry,
    Consumer<Throwable> fatalErrorHandler)
    implements HostStorage {

  @Override
  public FileSystem openWalFileSystem() {
    return settings.bufferedWal()
        ? directory.openBufferedWalFileSystem()
        : directory.openWalFileSystem();
  }

  @Override
  public WriteAheadLog openWal(FileSystem fileSystem, RecordHandler replayHandler) {
    WalEnvironment environment =
        new WalEnvironment(
            fileSystem,
            pools.createPool("wal-flush", 1),
            pools.createPool("wal-segments", 1),
            new IntervalFlushPacer(),
            meterRegistry,
            fatalErrorHandler::accept);
    return WriteAheadLog.open(
        settings.wal().scaleToVolume(directory.getVolumeBytes()), environment, replayHandler);
  }

  @Override
  public CheckpointSnapshot openReadOnlyStore() {
    return directory.openReadOnlyStore();
  }

  @Override
  public CheckpointStore openCheckpointStore() {
    return directory.openCheckpointStore(
        settings.store().scaleToVolume(directory.getVolumeBytes()), meterRegistry);
  }

  @Override
  public CheckpointStore createReplacementStore() {
    return directory
        .getStoreReplacement()
        .createStore(settings.store().scaleToVolume(directory.getVolumeBytes()));
  }

  @Override
  public void installReplacementStore() {
    directory.getStoreReplacement().installStore();
  }

  @Override
  public void deleteReplacedStore() {
    directory.getStoreReplacement().deleteReplacedStore();
  }

  @Override
  public void quarantine() {
    directory.quarantine();
  }

  @Override
  public int countQuarantinedStores() {
    return directory.countQuarantinedStores();
  }
}
