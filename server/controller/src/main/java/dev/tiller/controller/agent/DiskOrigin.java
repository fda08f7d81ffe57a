package dev.tiller.controller.agent;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;

/**
 * The last shard ID that had been issued once this data directory took its broker's ID. No earlier
 * disk of the broker held a shard with a higher ID. Owned by the agent's loop.
 */
final class DiskOrigin {
  private final AgentContext context;
  private final Runnable onChanged;
  private int lastEarlierShardId = Integer.MAX_VALUE;

  /** The lowest ID that is stored or being written. */
  private int minWrittenShardId = Integer.MAX_VALUE;

  DiskOrigin(AgentContext context, Runnable onChanged) {
    this.context = context;
    this.onChanged = onChanged;
  }

  /** Returns {@link Integer#MAX_VALUE} until the ID is known. */
  int getLastEarlierShardId() {
    return lastEarlierShardId;
  }

  /** Reads the ID, or asks the controller until it answers. */
  void loadOrigin(MetadataSynchronizer synchronizer) {
    ByteString value = context.environment().localRecords().getRecord(getRecordName());
    if (value == null) {
      fetchOrigin(synchronizer);
    } else {
      lastEarlierShardId = Ints.fromByteArray(value.toByteArray());
      minWrittenShardId = lastEarlierShardId;
    }
  }

  /** Stores {@code lastShardId} unless a lower ID is known. The broker must have joined. */
  void saveOrigin(int lastShardId, Runnable onDurable) {
    int shardId = Math.min(minWrittenShardId, lastShardId);
    minWrittenShardId = shardId;
    AgentEnvironment environment = context.environment();
    environment.runWhenComplete(
        environment
            .localRecords()
            .putRecord(getRecordName(), ByteString.copyFrom(Ints.toByteArray(shardId))),
        unused -> {
          lastEarlierShardId = Math.min(lastEarlierShardId, shardId);
          onChanged.run();
          onDurable.run();
        });
  }

  /** A peer's cache or a heartbeat's reply could lack shards that the previous disk held. */
  private void fetchOrigin(MetadataSynchronizer synchronizer) {
    synchronizer.refreshFromController(
        failure -> {
          if (failure == null) {
            saveOrigin(context.metadata().getCluster().getLastShardId(), () -> {});
          } else {
            context
                .getLoop()
                .schedule(
                    context.getSettings().heartbeatIntervalMs(), () -> fetchOrigin(synchronizer));
          }
        });
  }

  /** A directory can join again under another ID. */
  private String getRecordName() {
    return "disk-origin/" + context.getClusterId() + "/" + context.membership().getBrokerId();
  }
}
