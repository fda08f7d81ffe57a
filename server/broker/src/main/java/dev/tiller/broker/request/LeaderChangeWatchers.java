package dev.tiller.broker.request;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.LeaderChanges;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;

/** Answers the {@code WatchLeaderChanges} of one loop's connections. Owned by that loop. */
final class LeaderChangeWatchers {
  private record Watch(Call call, long afterSequence) {}

  private final LeaderChangeLog log;
  private final Catalog catalog;
  private final Map<RequestConnection, Watch> watches = new LinkedHashMap<>();

  LeaderChangeWatchers(EventLoop loop, LeaderChangeLog log, Catalog catalog) {
    this.log = log;
    this.catalog = catalog;
    log.addListener(loop, change -> watches.values().removeIf(this::tryRespond));
  }

  void addCall(ConnectionCall call) {
    // A leader of the previous release publishes nothing, so the caller must keep its pings.
    Failure refusal = catalog.checkFeatureLevel(FeatureLevel.V4, "a watch of leader changes");
    if (refusal != null) {
      call.fail(refusal);
      return;
    }
    RequestConnection connection = call.getConnection();
    endWatch(connection);
    Watch watch = new Watch(call, call.getRequest().getWatchLeaderChanges().getAfterSequence());
    if (!tryRespond(watch)) {
      watches.put(connection, watch);
      call.releaseRequest();
      call.setDisconnectHandler(() -> endWatch(connection));
    }
  }

  private void endWatch(RequestConnection connection) {
    Watch watch = watches.remove(connection);
    if (watch != null) {
      watch.call().respond(Responses.EMPTY);
    }
  }

  private boolean tryRespond(Watch watch) {
    LeaderChanges changes = log.listChanges(watch.afterSequence());
    if (changes.getChangesCount() > 0) {
      watch.call().respond(Response.newBuilder().setLeaderChanges(changes));
    }
    return changes.getChangesCount() > 0;
  }
}
