package dev.tiller.replication.store;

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

  /** Opens the checkpoint store. */
  CheckpointStore openCheckpointStore();

  /** Moves the closed WAL and checkpoint store out of use and creates empty ones. */
  void quarantine();
}
