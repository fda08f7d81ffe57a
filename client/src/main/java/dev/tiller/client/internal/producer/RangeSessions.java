package dev.tiller.client.internal.producer;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.routing.ShardLocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An anonymous producer's session for each shard. Whenever a split, a merge or a stale route moves
 * a route key to another shard, a new session takes over that shard's range. It waits only for
 * older sessions, so no cycle arises. Owned by the loop.
 */
final class RangeSessions {
  /** A session and the range of its shard when the session was created. */
  private static final class Assignment {
    final SendSession session;
    final long startKey;
    final long endKey;

    /** New sends from this route key on belong to later sessions. */
    long ownedEndKey;

    Assignment(SendSession session, ShardLocation shard) {
      this.session = session;
      startKey = shard.getStartKey();
      endKey = shard.getEndKey();
      ownedEndKey = endKey;
    }

    boolean containsKey(long routeKey) {
      return startKey <= routeKey && routeKey < endKey;
    }

    boolean overlaps(Assignment other) {
      return startKey < other.endKey && other.startKey < endKey;
    }

    boolean isReplaced() {
      return ownedEndKey <= startKey;
    }
  }

  private final ClientContext context;
  private final SendTracker tracker;
  private final Consumer<Set<String>> onRecreated;
  private final Map<Integer, Assignment> assignmentsByShardId = new HashMap<>(4);

  /** Includes the replaced ones that had work at the last takeover. */
  private final List<Assignment> assignments = new ArrayList<>(2);

  /** {@code onRecreated} receives the names of stalled sends' queues that have later IDs. */
  RangeSessions(ClientContext context, SendTracker tracker, Consumer<Set<String>> onRecreated) {
    this.onRecreated = onRecreated;
    this.context = context;
    this.tracker = tracker;
  }

  /** Returns the session for {@code routeKey}, which belongs to {@code shard}. */
  SendSession selectSession(ShardLocation shard, long routeKey) {
    Assignment assignment = assignmentsByShardId.get(shard.getShardId());
    if (assignment == null || routeKey >= assignment.ownedEndKey) {
      assignment = new Assignment(new SendSession(context, tracker, shard.getStartKey()), shard);
      assignment.session.setRecreationDetector(new RecreationDetector(context, onRecreated));
      takeOverRange(assignment);
      removeReplacedAssignments();
      assignments.add(assignment);
      assignmentsByShardId.put(shard.getShardId(), assignment);
    }
    return assignment.session;
  }

  Stream<SendSession> streamSessions() {
    return assignments.stream().map(assignment -> assignment.session);
  }

  /**
   * Removes and returns the waiting sends to {@code names}, in their order. It leaves those of a
   * queue that has another send which they could overtake.
   */
  List<PendingSend> takeSendsToRecreatedQueues(Set<String> names) {
    Set<String> movableNames = new HashSet<>(names);
    streamSessions()
        .flatMap(SendSession::streamRetainedSends)
        .filter(send -> names.contains(send.staged.queue()))
        .filter(send -> send.mayReachQueue(context.getQueues().findCachedId(send.staged.queue())))
        .forEach(send -> movableNames.remove(send.staged.queue()));
    List<PendingSend> sends = new ArrayList<>();
    for (Assignment assignment : assignments) {
      sends.addAll(
          assignment.session.takeWaitingSends(send -> movableNames.contains(send.staged.queue())));
    }
    sends.sort(Comparator.comparingLong(send -> send.routingOrdinal));
    return sends;
  }

  /**
   * Earlier sends of the same keys may still be on their way through the sessions of overlapping
   * ranges. The new session must not overtake them. It takes those that have not been transmitted,
   * which the overloaded parent of a split would otherwise have to forward.
   */
  private void takeOverRange(Assignment successor) {
    List<SendSession> predecessors = new ArrayList<>();
    for (Assignment earlier : assignments) {
      if (earlier.overlaps(successor)) {
        earlier.ownedEndKey = Math.min(earlier.ownedEndKey, successor.startKey);
        predecessors.add(earlier.session);
      }
    }
    SendSession session = successor.session;
    if (predecessors.stream().anyMatch(SendSession::hasReroutedSends)) {
      predecessors.forEach(predecessor -> session.addBarrier(predecessor, send -> true));
      return;
    }
    Predicate<PendingSend> isInRange = send -> successor.containsKey(send.message.routeKey());
    List<PendingSend> takenSends = new ArrayList<>();
    for (SendSession predecessor : predecessors) {
      takenSends.addAll(predecessor.takeWaitingSends(isInRange));
      session.addBarrier(predecessor, isInRange);
    }
    takenSends.sort(Comparator.comparingLong(send -> send.routingOrdinal));
    takenSends.forEach(session::enqueueSend);
  }

  private void removeReplacedAssignments() {
    assignmentsByShardId.values().removeIf(Assignment::isReplaced);
    assignments.removeIf(
        assignment -> assignment.isReplaced() && assignment.session.tryCloseIfIdle());
  }
}
