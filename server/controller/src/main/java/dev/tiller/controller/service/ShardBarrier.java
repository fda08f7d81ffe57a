package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.TreeMultiset;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.CatalogVersionLogged;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.KeyRange;
import dev.tiller.transport.EventLoop;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has every queue shard log a number that only rises, such as a metadata version or a cut. Each
 * shard follows the newest number by itself, so one without a leader delays no other. It tracks
 * route keys rather than shards, which may split or merge. Owned by the controller's loop.
 *
 * <p>Every request carries the committed cut number, because it may follow from an answer that
 * another shard gave after its cut. Otherwise: (1) a source cuts with a record in its outbox, and
 * then reports that as drained; (2) the destination deletes the watermark, and then cuts; (3) the
 * restored destination stores the record again.
 */
final class ShardBarrier {
  static final KeyRange ALL_KEYS = new KeyRange(0, RouteKeys.END_KEY);

  /** A range that one shard held at its last answer. It has a request in flight while it lags. */
  private static final class Part {
    final long startKey;
    long endKey;
    long loggedNumber;

    Part(long startKey, long endKey, long loggedNumber) {
      this.startKey = startKey;
      this.endKey = endKey;
      this.loggedNumber = loggedNumber;
    }
  }

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ShardCaller shards;
  private final EventLoop loop;
  private final LongFunction<LogCatalogVersion.Builder> requestFactory;
  private final Consumer<KeyRange> onLogged;
  private final NavigableMap<Long, Part> partsByStartKey = new TreeMap<>();
  private final TreeMultiset<Long> loggedNumbers = TreeMultiset.create();
  private long requestedNumber;
  private long maxNextToken;
  private boolean isCancelled;

  /**
   * Creates an idle barrier.
   *
   * @param loggedNumber a number that all shards have logged
   * @param onLogged receives each range whose logged number has risen
   */
  ShardBarrier(
      MetadataStore store,
      ShardCaller shards,
      EventLoop loop,
      long loggedNumber,
      LongFunction<LogCatalogVersion.Builder> requestFactory,
      Consumer<KeyRange> onLogged) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.shards = shards;
    this.loop = loop;
    this.requestFactory = requestFactory;
    this.onLogged = onLogged;
    requestedNumber = loggedNumber;
    listParts();
  }

  /** Has all shards log at least {@code number}. */
  void raiseNumber(long number) {
    long previousNumber = requestedNumber;
    if (number <= previousNumber) {
      return;
    }
    if (getLoggedNumber() == previousNumber) {
      listParts();
    }
    requestedNumber = number;
    for (Part part : partsByStartKey.values()) {
      if (part.loggedNumber == previousNumber) {
        sendRequest(part, 1);
      }
    }
  }

  /** Ends the retries and the calls of {@code onLogged}. */
  void cancel() {
    isCancelled = true;
  }

  /** Returns the highest number that all shards have logged. */
  long getLoggedNumber() {
    return loggedNumbers.elementSet().first();
  }

  /** Returns a fencing token above all that were issued before {@link #getLoggedNumber}. */
  long getMaxNextToken() {
    return maxNextToken;
  }

  /** Returns a shard of {@code range} that has not logged {@code number}, or null. */
  @Nullable ShardRecord findPendingShard(long number, KeyRange range) {
    long firstKey = requireNonNull(partsByStartKey.floorKey(range.start()));
    return partsByStartKey.subMap(firstKey, range.end()).values().stream()
        .filter(part -> part.loggedNumber < number)
        .findFirst()
        .map(part -> metadata.getShardAt(part.startKey))
        .orElse(null);
  }

  /** Takes the current ranges. No request may be in flight. */
  private void listParts() {
    partsByStartKey.clear();
    loggedNumbers.clear();
    for (ShardRecord shard : metadata.getShards()) {
      ShardRoute route = shard.getRoute();
      if (route.getShardId() != RouteKeys.CONTROLLER_SHARD_ID) {
        addPart(new Part(route.getStartKey(), route.getEndKey(), requestedNumber));
      }
    }
  }

  private void addPart(Part part) {
    partsByStartKey.put(part.startKey, part);
    loggedNumbers.add(part.loggedNumber);
  }

  private void sendRequest(Part part, int attempt) {
    if (isCancelled) {
      return;
    }
    long number = requestedNumber;
    shards.sendToKey(
        part.startKey,
        Request.newBuilder()
            .setLogCatalogVersion(
                requestFactory
                    .apply(number)
                    .setRouteKey(part.startKey)
                    .setCutNumber(store.getCommittedCluster().getCutNumber())),
        response -> {
          // The loop drops both tasks if this leadership has ended.
          if (response.hasFailure()) {
            loop.schedule(
                RouterSettings.DEFAULT.getRetryDelayMs(attempt),
                () -> sendRequest(part, attempt + 1));
          } else {
            loop.execute(() -> recordAnswer(part, number, response.getCatalogVersionLogged()));
          }
        });
  }

  private void recordAnswer(Part part, long number, CatalogVersionLogged answer) {
    if (isCancelled) {
      return;
    }
    maxNextToken = Math.max(maxNextToken, answer.getNextFencingToken());
    if (answer.getEndKey() < part.endKey) {
      Part remainder = new Part(answer.getEndKey(), part.endKey, part.loggedNumber);
      part.endKey = remainder.startKey;
      addPart(remainder);
      sendRequest(remainder, 1);
    }
    loggedNumbers.remove(part.loggedNumber);
    loggedNumbers.add(number);
    part.loggedNumber = number;
    if (number < requestedNumber) {
      sendRequest(part, 1);
    }
    onLogged.accept(new KeyRange(part.startKey, part.endKey));
  }
}
