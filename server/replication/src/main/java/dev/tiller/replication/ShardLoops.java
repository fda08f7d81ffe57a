package dev.tiller.replication;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link ShardLoop} of each shard. Thread-safe. */
final class ShardLoops {
  private final List<LoopIo> loops;
  private final ShardDirectory directory;
  private final Map<Integer, ShardLoop> loopsByShard = new ConcurrentHashMap<>();

  ShardLoops(List<LoopIo> loops, ShardDirectory directory) {
    this.loops = loops;
    this.directory = directory;
  }

  ShardLoop getOrAddLoop(int shardId, int expectedLeaderId) {
    return loopsByShard.computeIfAbsent(
        shardId, id -> new ShardLoop(loops.get(directory.assignLoop(id, expectedLeaderId))));
  }

  /** Returns null if no task or replica of the shard has needed a loop. */
  @Nullable ShardLoop findLoop(int shardId) {
    return loopsByShard.get(shardId);
  }
}
