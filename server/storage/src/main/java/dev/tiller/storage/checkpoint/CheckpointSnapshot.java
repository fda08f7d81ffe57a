package dev.tiller.storage.checkpoint;

/** A point-in-time view of a store. It pins disk space until it is closed. */
public interface CheckpointSnapshot extends CheckpointReader, AutoCloseable {
  @Override
  void close();
}
