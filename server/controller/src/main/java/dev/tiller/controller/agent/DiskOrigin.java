package dev.tiller.controller.agent;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;

/**
 * The last shard ID that the controller had issued after this data directory took its broker's ID.
 * No earlier disk of the broker held a shard with a higher ID. Owned by the agent's loop.
 */
final class DiskOrigin {
  private final AgentContext context;
  private int lastEarlierShardId = Integer.MAX_VALUE;

  DiskOrigin(AgentContext context) {
    this.context = context;
  }

  /** Returns {@link Integer#MAX_VALUE} until the ID is known. */
  int getLastEarlierShardId() {
    return lastEarlierShardId;
  }

  /** Reads the ID, or asks the controller until it answers and then runs {@code onFetched}. */
  void loadOrigin(MetadataSynchronizer synchronizer, Runnable onFetched) {
    ByteString value = context.environment().localRecords().getRecord(getRecordName());
    if (value == null) {
      fetchOrigin(synchronizer, onFetched);
    } else {
      lastEarlierShardId = Ints.fromByteArray(value.toByteArray());
    }
  }

  /** A peer's cache or a heartbeat's reply could lack shards that the previous disk held. */
  private void fetchOrigin(MetadataSynchronizer synchronizer, Runnable onFetched) {
    synchronizer.refreshFromController(
        failure -> {
          if (failure == null) {
            saveOrigin(context.metadata().getCluster().getLastShardId(), onFetched);
          } else {
            context
                .getLoop()
                .schedule(
                    context.getSettings().heartbeatIntervalMs(),
                    () -> fetchOrigin(synchronizer, onFetched));
          }
        });
  }

  private void saveOrigin(int lastShardId, Runnable onSaved) {
    AgentEnvironment environment = context.environment();
    environment.runWhenComplete(
        environment
            .localRecords()
            .putRecord(getRecordName(), ByteString.copyFrom(Ints.toByteArray(lastShardId))),
        unused -> {
          lastEarlierShardId = lastShardId;
          onSaved.run();
        });
  }

  /** A directory can join again under another ID. */
  private String getRecordName() {
    return "disk-origin/" + context.getClusterId() + "/" + context.membership().getBrokerId();
  }
}
