package dev.tiller.queue;

public record QueueService(Object a, Object b) implements dev.tiller.shard.ShardService {
  @Override
  public void onCall(dev.tiller.shard.Call c) {}

  @Override
  public void beforeSeal() {}

  @Override
  public void stop() {}
}
