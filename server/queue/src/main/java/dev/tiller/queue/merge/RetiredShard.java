package dev.tiller.queue.merge;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.RetireShard;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.shard.Call;

/**
 * Serves a shard that has stopped for a merge, until its replicas are deleted. It does not even log
 * barriers, which must reach the shard that absorbs its range.
 */
public final class RetiredShard {
  private final int shardId;
  private final ShardRow row;

  /** Takes a committed {@code row} that has a {@code retired_version}. */
  public RetiredShard(int shardId, ShardRow row) {
    this.shardId = shardId;
    this.row = row;
  }

  /** Answers a repetition of the request that retired the shard, and refuses any other. */
  public void handleCall(Call call) {
    RetireShard request = call.getRequest().getTransfer().getRetireShard();
    if (call.getPrincipal().isBroker() && request.getRangeVersion() == row.getRetiredVersion()) {
      call.respond(FinalRows.createAnswer(row));
    } else {
      call.fail(FailureCode.WRONG_SHARD, "shard " + shardId + " is merging into its predecessor");
    }
  }
}
