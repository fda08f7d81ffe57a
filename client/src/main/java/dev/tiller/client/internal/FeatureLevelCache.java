package dev.tiller.client.internal;

import dev.tiller.client.TillerException;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.Request;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The highest {@link FeatureLevel} that a broker has reported to this client. A broker of an
 * earlier release ignores unknown fields, so a request may have a new one only once its level is
 * confirmed here. Owned by the loop.
 */
public final class FeatureLevelCache {
  /** Names the features that {@code getRequiredLevel} detects, for a refusal. */
  public static final String MESSAGE_FEATURES = "a timer, TTL or deferral";

  private final ShardRouter router;
  private volatile int activeLevel = FeatureLevel.V3;

  FeatureLevelCache(ShardRouter router) {
    this.router = router;
  }

  /** Returns the level that a send or commit with {@code messages} needs. */
  public static int getRequiredLevel(List<MessageView> messages) {
    for (int index = 0; index < messages.size(); index++) {
      if (messages.get(index).hasOptions()) {
        return FeatureLevel.V4;
      }
    }
    return FeatureLevel.V3;
  }

  /** Returns the level that {@code nack} needs. */
  public static int getRequiredLevel(Nack.Builder nack) {
    return nack.getAction() == Nack.Action.DEFER ? FeatureLevel.V4 : FeatureLevel.V3;
  }

  /** Returns whether {@link #requireLevel} has confirmed {@code level}. Callable on any thread. */
  public boolean isConfirmed(int level) {
    return activeLevel >= level;
  }

  /**
   * Passes null to {@code callback} if {@code level} is active, and otherwise the refusal of {@code
   * feature} or the reason why no broker answered. A confirmed level is reported inline, and any
   * other costs one request.
   */
  public void requireLevel(
      int level, String feature, long timeoutMs, Consumer<@Nullable TillerException> callback) {
    if (isConfirmed(level)) {
      callback.accept(null);
      return;
    }
    GetRouting.Builder request = GetRouting.newBuilder().addShardIds(RouteKeys.CONTROLLER_SHARD_ID);
    router.callAnyBroker(
        Request.newBuilder().setGetRouting(request),
        timeoutMs,
        (response, earlierOutcomeUnknown) -> {
          activeLevel = Math.max(activeLevel, response.getRouting().getFeatureLevel());
          Failure failure =
              response.hasFailure()
                  ? response.getFailure()
                  : FeatureLevel.checkLevel(activeLevel, level, feature);
          callback.accept(failure == null ? null : Errors.toReadException(failure));
        });
  }
}
