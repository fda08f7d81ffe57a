package dev.tiller.storage.checkpoint;

import dev.tiller.storage.StorageException;

/** A {@link CheckpointSnapshot} is no longer readable. Its store can open a new one. */
public final class SnapshotExpiredException extends StorageException {
  private static final long serialVersionUID = 1L;

  public SnapshotExpiredException(String message) {
    super(message);
  }
}
