package dev.tiller.replication.store;

import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.RecordHandler;
import dev.tiller.storage.wal.WriteAheadLog;

/** Opens a broker's data. Methods block. The replica host closes what it has opened. */
public interface HostStorage {
  /** Returns the directory of the WAL. */
  FileSystem openWalFileSystem();

  /** Opens the WAL in {@code fileSystem} and replays it to {@code replayHandler}. */
  WriteAheadLog openWal(FileSystem fileSystem, RecordHandler replayHandler);

  /** Opens the checkpoint store without changing any file. */
  CheckpointSnapshot openReadOnlyStore();

  /** Opens the checkpoint store, which may delete the files that it does not list. */
  CheckpointStore openCheckpointStore();

  /** Creates and opens an empty store. A restart deletes it unless it has been installed. */
  CheckpointStore createReplacementStore();

  /** Atomically and durably makes the replacement the checkpoint store. Both must be closed. */
  void installReplacementStore();

  /** Frees the space of the store that {@link #installReplacementStore} replaced. */
  void deleteReplacedStore();

  /** Moves the closed WAL and checkpoint store out of use and creates empty ones. */
  void quarantine();

  /** Returns the number of quarantined stores that an operator has not yet deleted. */
  int countQuarantinedStores();
}
