package dev.tiller.verifier.attribution;

import static dev.tiller.protocol.waits.WaitSampler.NO_SHARD;

import dev.tiller.protocol.wire.Wait.Stage;
import dev.tiller.verifier.attribution.Samples.Leadership;
import dev.tiller.verifier.attribution.Samples.WaitInterval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains a segment by the waits that were sampled at the same time on its part, its shards and
 * their brokers. It descends from each wait to the longest one that it can depend on.
 */
final class CauseFinder {
  /** A wait explains one that is up to this many times longer, such as several flushes in a row. */
  private static final int MAX_DURATION_RATIO = 4;

  /** What any work on a shard can wait for. Each stage can depend only on later ones. */
  private static final List<Stage> SHARD_STAGES =
      List.of(
          Stage.TRANSFER,
          Stage.SPLIT,
          Stage.RECOVERY,
          Stage.ELECTION,
          Stage.REPLICATION,
          Stage.READ,
          Stage.WRITE_BUFFER,
          Stage.FLUSH,
          Stage.LOOP);

  /** {@code sourceId} is 0 for a broker's stage that belongs to a shard. */
  private record Key(Stage stage, int shardId, int sourceId) {}

  private final Map<Key, List<WaitInterval>> waitsByKey = new HashMap<>();
  private final Map<Integer, List<Leadership>> leadershipsByShard;

  CauseFinder(Samples samples) {
    for (WaitInterval wait : samples.waits()) {
      Key key =
          Samples.isClientStage(wait.stage()) || wait.shardId() == NO_SHARD
              ? new Key(wait.stage(), NO_SHARD, wait.sourceId())
              : new Key(wait.stage(), wait.shardId(), 0);
      waitsByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(wait);
    }
    leadershipsByShard =
        samples.leaderships().stream().collect(Collectors.groupingBy(Leadership::shardId));
  }

  Cause findCause(Segment segment) {
    Descent descent = new Descent(segment);
    Cause cause = describeSegment(segment);
    StringBuilder path = new StringBuilder(cause.stage() + " " + segment.durationMs() + " ms");
    path.append(cause.formatLocation().substring(cause.stage().length()));
    // Unresolved sends are limited by their size, so short waits cause any amount of back-pressure.
    int durationMs = segment.kind() == Segment.Kind.BACK_PRESSURE ? 0 : segment.durationMs();
    WaitInterval wait = descent.enterNextWait();
    while (wait != null && (long) MAX_DURATION_RATIO * wait.maxWaitMs() >= durationMs) {
      path.append(" > ").append(formatWait(wait));
      cause = describeWait(wait);
      durationMs = durationMs == 0 ? wait.maxWaitMs() : Math.min(durationMs, wait.maxWaitMs());
      wait = descent.enterNextWait();
    }
    StringJoiner shortWaits = new StringJoiner(" > ", " (> ", ")").setEmptyValue("");
    for (; wait != null; wait = descent.enterNextWait()) {
      shortWaits.add(formatWait(wait));
    }
    path.append(shortWaits);
    return new Cause(cause.stage(), cause.shard(), cause.broker(), cause.part(), path.toString());
  }

  /** Locates a transfer at its destination, and an election at the leader that was lost. */
  Cause describeWait(WaitInterval wait) {
    int shardId = wait.stage() == Stage.TRANSFER ? wait.targetId() : wait.shardId();
    Integer brokerId =
        switch (wait.stage()) {
          case SEND_REQUEST, COMMIT_REQUEST -> Integer.valueOf(wait.targetId());
          case TRANSFER, ELECTION, CLIENT_LOOP, SEND_WINDOW, SEND_RETRY, COMMIT_WINDOW ->
              findLeader(shardId, wait.startMs());
          default -> Integer.valueOf(wait.sourceId());
        };
    return new Cause(
        Cause.formatName(wait.stage()),
        shardId == NO_SHARD ? null : shardId,
        brokerId,
        Samples.isClientStage(wait.stage()) ? wait.sourceId() : null,
        formatWait(wait));
  }

  private Cause describeSegment(Segment segment) {
    String stage = Cause.formatName(segment.kind());
    if (listStages(segment.kind()).isEmpty()) {
      return new Cause(stage, null, null, null, "");
    }
    return new Cause(
        stage,
        segment.shardId() == NO_SHARD ? null : segment.shardId(),
        findLeader(segment.shardId(), segment.startMs()),
        segment.partIndex() < 0 ? null : segment.partIndex(),
        "");
  }

  /** Returns the last leader reported up to {@code timeMs}, or else the first one. */
  private @Nullable Integer findLeader(int shardId, int timeMs) {
    Integer brokerId = null;
    for (Leadership leadership : leadershipsByShard.getOrDefault(shardId, List.of())) {
      if (brokerId == null || leadership.startMs() <= timeMs) {
        brokerId = leadership.brokerId();
      }
    }
    return brokerId;
  }

  private static String formatWait(WaitInterval wait) {
    String target =
        wait.stage() == Stage.TRANSFER ? " from shard " + wait.shardId() + " to " : " to broker ";
    return Cause.formatName(wait.stage())
        + " "
        + wait.maxWaitMs()
        + (wait.targetId() == 0 ? "" : target + wait.targetId());
  }

  private static List<Stage> listStages(Segment.Kind kind) {
    return switch (kind) {
      case UNTRACED, REDELIVERY, HANDLER -> List.of();
      case SCHEDULE -> List.of(Stage.CLIENT_LOOP);
      case SEND, BACK_PRESSURE ->
          appendShardStages(
              Stage.SEND_RETRY,
              Stage.SEND_WINDOW,
              Stage.SEND_REQUEST,
              Stage.CLIENT_LOOP,
              Stage.ADMISSION);
      // A grant also waits for the commit of its key's previous message.
      case GRANT ->
          appendShardStages(Stage.CREDIT, Stage.COMMIT_REQUEST, Stage.CLIENT_LOOP, Stage.DISPATCH);
      case OUTPUT, COMMIT ->
          appendShardStages(Stage.COMMIT_WINDOW, Stage.COMMIT_REQUEST, Stage.CLIENT_LOOP);
    };
  }

  private static List<Stage> appendShardStages(Stage... stages) {
    return Stream.concat(Stream.of(stages), SHARD_STAGES.stream()).toList();
  }

  /** The stages, shards and brokers that can still explain one segment. */
  private final class Descent {
    private final Segment segment;
    private final Set<Integer> shardIds = new TreeSet<>();
    private final Set<Integer> brokerIds = new TreeSet<>();
    private List<Stage> stages;

    Descent(Segment segment) {
      this.segment = segment;
      stages = listStages(segment.kind());
      addShard(segment.shardId());
      addShard(segment.sourceShardId());
    }

    @Nullable WaitInterval enterNextWait() {
      WaitInterval wait = findNextWait();
      if (wait != null) {
        enterWait(wait);
      }
      return wait;
    }

    /** Returns the longest candidate. Among those longer than the segment, it prefers the first. */
    private @Nullable WaitInterval findNextWait() {
      return stages.stream()
          .flatMap(this::streamWaits)
          .filter(wait -> wait.overlapsInterval(segment.startMs(), segment.computeEndMs()))
          .filter(this::isOnPath)
          .reduce(
              (first, second) ->
                  second.maxWaitMs() > first.maxWaitMs()
                          && (first.maxWaitMs() < segment.durationMs()
                              || first.stage() == second.stage())
                      ? second
                      : first)
          .orElse(null);
    }

    private void enterWait(WaitInterval wait) {
      stages =
          wait.stage() == Stage.CLIENT_LOOP
              ? List.of()
              : stages.subList(stages.indexOf(wait.stage()) + 1, stages.size());
      shardIds.clear();
      brokerIds.clear();
      addShard(wait.stage() == Stage.TRANSFER ? wait.targetId() : wait.shardId());
      if (wait.stage() != Stage.TRANSFER) {
        brokerIds.add(wait.targetId());
      }
      if (!Samples.isClientStage(wait.stage())) {
        brokerIds.add(wait.sourceId());
      } else if (segment.kind() == Segment.Kind.OUTPUT) {
        // A sampled transfer names only one of the destinations that a shard waits for.
        addShard(segment.shardId());
      }
    }

    private void addShard(int shardId) {
      if (shardId == NO_SHARD) {
        return;
      }
      shardIds.add(shardId);
      Optional.ofNullable(findLeader(shardId, segment.startMs())).ifPresent(brokerIds::add);
      for (Leadership leadership : leadershipsByShard.getOrDefault(shardId, List.of())) {
        if (leadership.startMs() > segment.startMs()
            && leadership.startMs() <= segment.computeEndMs() + WaitPoller.INTERVAL_US / 1000) {
          brokerIds.add(leadership.brokerId());
        }
      }
    }

    private Stream<WaitInterval> streamWaits(Stage stage) {
      Stream<Key> keys =
          Samples.isClientStage(stage)
              ? Stream.of(new Key(stage, NO_SHARD, segment.partIndex()))
              : Stream.concat(
                  shardIds.stream().map(shardId -> new Key(stage, shardId, 0)),
                  brokerIds.stream().map(brokerId -> new Key(stage, NO_SHARD, brokerId)));
      return keys.flatMap(key -> waitsByKey.getOrDefault(key, List.of()).stream());
    }

    private boolean isOnPath(WaitInterval wait) {
      if (wait.shardId() == NO_SHARD) {
        return true;
      }
      if (segment.kind() == Segment.Kind.OUTPUT && wait.stage() == Stage.TRANSFER) {
        return wait.targetId() == segment.shardId();
      }
      if (segment.kind() == Segment.Kind.OUTPUT && Samples.isClientStage(wait.stage())) {
        return wait.shardId() == segment.sourceShardId();
      }
      return shardIds.isEmpty() || shardIds.contains(wait.shardId());
    }
  }
}
