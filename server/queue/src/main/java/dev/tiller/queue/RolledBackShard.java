package dev.tiller.queue;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.queue.admin.CatalogBarrier;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;

/**
 * Serves a shard that has committed evidence of a rollback. It runs no timer and no transfer, so
 * {@code tiller cluster recover} finds the rows unchanged. It still logs catalog versions, because
 * every queue deletion and token revocation waits for all shards.
 */
final class RolledBackShard {
  private final ShardMetadata metadata;
  private final CatalogBarrier catalogBarrier;
  private final Failure failure;

  RolledBackShard(ShardRuntime runtime, ShardMetadata metadata, Failure failure) {
    this.metadata = metadata;
    this.failure = failure;
    catalogBarrier = new CatalogBarrier(runtime, metadata);
    runtime.metrics.rolledBackShards.increment();
    runtime.addStopAction(runtime.metrics.rolledBackShards::decrement);
  }

  void handleCall(Call call) {
    if (call.getRequest().hasLogCatalogVersion()
        && call.getRequest().getLogCatalogVersion().getNewGeneration() == 0) {
      catalogBarrier.onLogCatalogVersion(call, (unused, answer) -> answer.run());
    } else {
      call.fail(failure);
    }
  }

  void beforeSeal() {
    metadata.writeRow();
  }
}
