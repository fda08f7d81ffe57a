package dev.tiller.queue.admin;

import dev.tiller.protocol.wire.CatalogVersionLogged;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import java.util.function.BiConsumer;

/**
 * Logs the oldest catalog with which the shard may be served, so that no later leader accepts a
 * deleted queue or a revoked token.
 */
public final class CatalogBarrier {
  private static final long CATALOG_POLL_MS = 10;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;

  /** Creates the barrier of one shard. */
  public CatalogBarrier(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
  }

  /** Runs {@code action} once the broker's catalog has the logged version and feature level. */
  public void awaitCatalog(Runnable action) {
    ShardRow.Builder row = metadata.getRow();
    if (runtime.catalog.hasVersion(row.getMinCatalogVersion())
        && runtime.catalog.hasFeatureLevel(row.getFeatureLevel())) {
      action.run();
    } else {
      runtime.scheduleTask(CATALOG_POLL_MS, () -> awaitCatalog(action));
    }
  }

  /** Handles a {@link LogCatalogVersion}. {@code preparation} runs the answer that it is passed. */
  public void onLogCatalogVersion(Call call, BiConsumer<Call, Runnable> preparation) {
    LogCatalogVersion request = call.getRequest().getLogCatalogVersion();
    if (!call.getPrincipal().isBroker()) {
      call.fail(FailureCode.PERMISSION_DENIED, "only a broker may log a catalog version");
    } else if (!runtime.range.contains(request.getRouteKey())) {
      call.fail(runtime.createWrongShard());
    } else if (!runtime.catalog.hasVersion(request.getVersion())) {
      call.fail(
          FailureCode.STALE_METADATA,
          "catalog version " + request.getVersion() + " is not yet known");
    } else {
      // The seal writes the row once, however many calls the batch answers.
      ShardRow.Builder row = metadata.getRow();
      row.setMinCatalogVersion(Math.max(row.getMinCatalogVersion(), request.getVersion()));
      runtime.store.getCutClock().raiseNumber(request.getCutNumber());
      CatalogVersionLogged.Builder result =
          CatalogVersionLogged.newBuilder()
              .setEndKey(runtime.range.end())
              .setNextFencingToken(row.getNextToken());
      preparation.accept(
          call,
          () ->
              runtime.respondAfterCommit(
                  call, Response.newBuilder().setCatalogVersionLogged(result)));
    }
  }
}
