package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.controller.wire.StartCut;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Handles {@link StartCut}. Only the newest round runs, because a shard that skips a number makes
 * no cut for it. Owned by the shard's loop.
 */
final class CutRounds {
  private record Round(Call call, long cutNumber, ShardBarrier barrier) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ShardCaller shards;
  private final EventLoop loop;
  private final int timeoutMs;
  private @Nullable Round current;
  private int unstartedCount;

  CutRounds(MetadataStore store, ShardCaller shards, EventLoop loop, int timeoutMs) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.shards = shards;
    this.loop = loop;
    this.timeoutMs = timeoutMs;
  }

  /** Stores the next cut number, and answers {@code call} once every queue shard has its cut. */
  void startCut(Call call) {
    RefusalException.throwIfPresent(metadata.checkFeatureLevel(FeatureLevel.V4, "a backup"));
    if (RetirementDriver.isMerging(metadata)) {
      // A retired shard makes no cut, and its successor may have made one without its range.
      throw new RefusalException(FailureCode.UNAVAILABLE, "shards are merging");
    }
    unstartedCount++;
    // With the clock, the number also exceeds the shards' if a forced recovery lost the last one.
    long cutNumber = Math.max(metadata.getCluster().getCutNumber() + 1, loop.getWallClockMs());
    store.putCluster(metadata.getCluster().toBuilder().setCutNumber(cutNumber));
    store.runWhenDurable(() -> startRound(call, cutNumber));
  }

  /**
   * Stores the time of a complete backup, unless a later one is known. One in the future came from
   * a wrong clock.
   */
  void recordBackup(long createdAtMs) {
    long storedMs = metadata.getCluster().getLastBackupCreatedAtMs();
    if (createdAtMs > storedMs || storedMs > loop.getWallClockMs()) {
      store.putCluster(metadata.getCluster().toBuilder().setLastBackupCreatedAtMs(createdAtMs));
    }
  }

  boolean isRunning() {
    return current != null || unstartedCount > 0;
  }

  private void startRound(Call call, long cutNumber) {
    unstartedCount--;
    if (current != null) {
      failRound(current, FailureCode.CONFLICT, "a later backup has replaced this one");
    }
    ShardBarrier barrier =
        new ShardBarrier(
            store,
            shards,
            loop,
            0,
            number -> LogCatalogVersion.newBuilder(),
            range -> finishRoundIfLogged());
    Round round = new Round(call, cutNumber, barrier);
    current = round;
    barrier.raiseNumber(cutNumber);
    loop.schedule(timeoutMs, () -> expireRound(round));
  }

  private void finishRoundIfLogged() {
    Round round = requireNonNull(current);
    if (round.barrier().getLoggedNumber() < round.cutNumber()) {
      return;
    }
    current = null;
    InternalResponse result = InternalResponse.newBuilder().setCutNumber(round.cutNumber()).build();
    round
        .call()
        .respond(
            Response.newBuilder()
                .setController(ControllerResponse.newBuilder().setInternal(result.toByteString())));
  }

  private void expireRound(Round round) {
    if (round.equals(current)) {
      ShardRecord shard =
          round.barrier().findPendingShard(round.cutNumber(), ShardBarrier.ALL_KEYS);
      int shardId = requireNonNull(shard).getRoute().getShardId();
      failRound(
          round,
          FailureCode.UNAVAILABLE,
          "shard %d did not commit the backup's cut within %d ms".formatted(shardId, timeoutMs));
    }
  }

  private void failRound(Round round, FailureCode code, String detail) {
    current = null;
    round.barrier().cancel();
    round.call().fail(code, detail);
  }
}
