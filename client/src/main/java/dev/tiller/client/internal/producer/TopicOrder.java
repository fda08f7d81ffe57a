package dev.tiller.client.internal.producer;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an anonymous producer's order of a key that is sent to a topic and to another destination,
 * since both may lead to one queue. A send that would race an unresolved one of its key is
 * <em>pinned</em>: it waits until the key's unpinned sends are resolved. While a key has a pinned
 * send, its later sends are pinned too, and all take one session without waiting for each other.
 *
 * <p>No key is tracked until the producer has used a topic and a second destination. Owned by the
 * loop.
 */
final class TopicOrder {
  /** The unresolved sends of the keys with one hash. */
  final class Key {
    private final long hash;

    /** The destination of all unpinned sends, or null if they go to several queues. */
    private @Nullable String destination;

    private int unpinnedCount;
    private int pinnedCount;

    /** The routing group of the pinned sends, once there is one. */
    @Nullable String routingGroup;

    /** The session of the pinned sends, once one of them has been routed. */
    @Nullable SendSession session;

    private Key(long hash, String destination) {
      this.hash = hash;
      this.destination = destination;
    }

    boolean hasUnpinnedSends() {
      return unpinnedCount > 0;
    }

    /** Removes a send that is stored, or can no longer be. */
    void removeSend(PendingSend send) {
      if (send.pinned) {
        pinnedCount--;
      } else if (--unpinnedCount == 0 && routingGroup != null) {
        onUnblocked.accept(routingGroup);
      }
      if (pinnedCount == 0 && unpinnedCount == 0) {
        keysByHash.remove(hash);
      }
    }

    private void addSend(PendingSend send) {
      String name = send.staged.queue();
      boolean isSameDestination = name.equals(destination);
      send.orderKey = this;
      send.pinned = pinnedCount > 0 || (!isSameDestination && mayShareQueue(name));
      if (!send.pinned) {
        unpinnedCount++;
        destination = isSameDestination ? name : null;
      } else if (pinnedCount++ == 0) {
        // No destination's name starts with this character.
        routingGroup = "#" + hash;
      }
    }

    private boolean mayShareQueue(String otherDestination) {
      return Topics.isTopic(otherDestination)
          || (destination != null && Topics.isTopic(destination));
    }
  }

  private final Supplier<Stream<PendingSend>> unresolvedSends;
  private final Consumer<String> onUnblocked;
  private final Map<Long, Key> keysByHash = new HashMap<>(0);
  private @Nullable String firstDestination;
  private boolean isFirstDestinationTopic;
  private boolean isTracking;

  /**
   * Creates an idle instance.
   *
   * @param unresolvedSends returns the producer's unresolved sends, when the tracking starts
   * @param onUnblocked receives a routing group whose sends no longer wait for unpinned ones
   */
  TopicOrder(Supplier<Stream<PendingSend>> unresolvedSends, Consumer<String> onUnblocked) {
    this.unresolvedSends = unresolvedSends;
    this.onUnblocked = onUnblocked;
  }

  /** Decides whether the producer's newest send is pinned. */
  void addSend(PendingSend send) {
    String name = send.staged.queue();
    if (firstDestination == null) {
      firstDestination = name;
      isFirstDestinationTopic = Topics.isTopic(name);
    } else if (!isTracking
        && (isFirstDestinationTopic || Topics.isTopic(name))
        && !name.equals(firstDestination)) {
      isTracking = true;
      // These all go to queues or to one topic, so none of them is pinned.
      unresolvedSends.get().forEach(this::trackSend);
    }
    if (isTracking) {
      trackSend(send);
    }
  }

  private void trackSend(PendingSend send) {
    if (!send.message.isUnkeyed()) {
      long hash = RouteKeys.ofKey(RouteKeys.MISSING_QUEUE_ID, send.message.key());
      Key key = keysByHash.get(hash);
      if (key == null) {
        key = new Key(hash, send.staged.queue());
        keysByHash.put(hash, key);
      }
      key.addSend(send);
    }
  }
}
