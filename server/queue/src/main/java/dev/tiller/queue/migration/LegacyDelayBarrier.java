package dev.tiller.queue.migration;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;

/**
 * Determines when every delayed message of data format 1 for this shard has arrived. Splits left
 * those messages in the left half, so any shard with a lower range may hold one. The barrier
 * queries them in descending order, and stops at one that has passed its own barrier.
 */
public final class LegacyDelayBarrier {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private boolean localMigrationFinished;
  private boolean queryStarted;

  /** Creates the barrier of one shard. */
  public LegacyDelayBarrier(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
  }

  /** Returns whether all messages have arrived. If not, it starts the queries for a later call. */
  public boolean pollCompletion() {
    if (!isPassed() && localMigrationFinished && !queryStarted) {
      queryStarted = true;
      queryShardsBelow(runtime.range.start());
    }
    return isPassed();
  }

  /** Records that the destinations have stored all messages of this shard's legacy rows. */
  void onLocalMigrationFinished() {
    localMigrationFinished = true;
  }

  /** A finished migration is permanent, so even a deposed leader's answer is true. */
  public void onCheckMigration(Call call, long routeKey) {
    if (!runtime.range.contains(routeKey)) {
      call.fail(runtime.createWrongShard());
    } else if (!localMigrationFinished) {
      call.fail(
          FailureCode.OVERLOADED, "shard " + runtime.shardId + " is migrating delayed messages");
    } else {
      long endKey = isPassed() ? 0 : runtime.range.start();
      call.respond(
          Response.newBuilder()
              .setTransfer(TransferResponse.newBuilder().setUncheckedEndKey(endKey)));
    }
  }

  private boolean isPassed() {
    return metadata.getRow().getLegacyDelaysMigrated();
  }

  private void queryShardsBelow(long endKey) {
    if (endKey == 0) {
      metadata.getRow().setLegacyDelaysMigrated(true);
      return;
    }
    runtime.sendTransfer(
        endKey - 1,
        TransferRequest.newBuilder().setCheckMigrationKey(endKey - 1),
        response -> {
          if (response.hasFailure()) {
            runtime.scheduleTask(runtime.timing.tickMs(), () -> queryShardsBelow(endKey));
          } else {
            queryShardsBelow(response.getTransfer().getUncheckedEndKey());
          }
        });
  }
}
