package dev.tiller.queue.admin;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.TopQueues;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueRank;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.queue.admin.QueueSummaries.Summary;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.OldestMessageFinder;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Catalog;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers {@link RankQueues}. It does no work between requests. */
public final class QueueRanker {
  /** The queues whose oldest messages are searched at the same time. */
  private static final int FINDER_COUNT = 32;

  /** Each ranking by age holds a list of the shard's queues. */
  private static final int MAX_CONCURRENT_RANKINGS = 16;

  /** The bounds that a ranking has raised are kept, so its retry continues the work. */
  private static final long TIMEOUT_MS = 3000;

  private record Candidate(int queueId, QueueRank bound) {}

  private final ShardRuntime runtime;
  private final QueueTable queues;
  private final QueueSummaries summaries;
  private final List<OldestMessageFinder> finders;
  private int rankingCount;

  /** Creates a ranker. */
  public QueueRanker(ShardRuntime runtime, KeyTable keys) {
    this.runtime = runtime;
    queues = keys.getQueues();
    summaries = new QueueSummaries(runtime, queues);
    finders =
        Stream.generate(() -> new OldestMessageFinder(runtime, keys)).limit(FINDER_COUNT).toList();
  }

  static @Nullable Failure checkRanking(RankQueues request) {
    return request.getOrder() == RankQueues.Order.UNRECOGNIZED
        ? Failures.create(
            FailureCode.INVALID_REQUEST, "order " + request.getOrderValue() + " is unknown")
        : Validation.checkRange("max_count", request.getMaxCount(), 1, Limits.MAX_RANKED_QUEUES);
  }

  void rankQueues(AdminCall call, RankQueues request) {
    if (rankingCount == MAX_CONCURRENT_RANKINGS) {
      call.failAfterCommit(
          FailureCode.OVERLOADED, "the shard already runs " + rankingCount + " rankings of queues");
      return;
    }
    rankingCount++;
    summaries.readSummaries(
        queueSummaries -> new Ranking(call, request).rankSummaries(queueSummaries));
  }

  /** One request. Ages are searched in the order of their upper bounds, until none can win. */
  private final class Ranking {
    private final AdminCall call;
    private final RankQueues request;
    private final String substring;
    private final TopQueues topQueues;

    private final long deadlineMs = runtime.loop.getMonotonicMs() + TIMEOUT_MS;
    private final PriorityQueue<Candidate> ageCandidates =
        new PriorityQueue<>(Comparator.comparingLong(candidate -> -candidate.bound().getValue()));

    Ranking(AdminCall call, RankQueues request) {
      this.call = call;
      this.request = request;
      substring = request.getNameContains().toLowerCase(Locale.ROOT);
      topQueues = new TopQueues(request.getMaxCount());
    }

    void rankSummaries(List<Summary> queueSummaries) {
      for (Summary summary : queueSummaries) {
        int queueId = summary.queueId();
        boolean partial =
            RouteKeys.getQueueStart(queueId) < runtime.range.start()
                || RouteKeys.getQueueEnd(queueId) > runtime.range.end();
        long value = getValue(summary, partial);
        if (!partial && value < topQueues.getMinValue()) {
          continue;
        }
        QueueDescriptor queue = runtime.catalog.findQueue(queueId);
        if (queue != null && matchesName(queue.getName())) {
          addCandidate(
              queueId,
              QueueRank.newBuilder()
                  .setName(queue.getName())
                  .setValue(value)
                  .setPartial(partial)
                  .setWithoutDeadLetters(ranksDeadLetters() && !hasDeadLetters(summary))
                  .build());
        } else if (queue == null
            && summary.messageCount() != 0
            && !runtime.catalog.isDeleted(queueId)) {
          failRanking(FailureCode.STALE_METADATA, runtime.createUnknownQueue(queueId).getDetail());
          return;
        }
      }
      searchAges();
    }

    /** For an age, returns an upper bound. */
    private long getValue(Summary summary, boolean partial) {
      return switch (request.getOrder()) {
        case DEPTH, UNRECOGNIZED -> summary.readyCount();
        case PARKED -> summary.parkedKeyCount();
        case RATE -> summary.activity();
        case DEAD_LETTERS -> partial || hasDeadLetters(summary) ? summary.readyCount() : 0;
        case AGE -> {
          if (partial) {
            yield Long.MAX_VALUE;
          }
          yield summary.messageCount() == 0 ? 0 : invertTime(summary.minStoredAtMs());
        }
      };
    }

    private boolean ranksDeadLetters() {
      return request.getOrder() == RankQueues.Order.DEAD_LETTERS;
    }

    /** Rows of data format 1 have no flag, nor does a message whose queue was deleted set it. */
    private boolean hasDeadLetters(Summary summary) {
      return summary.hasDeadLetters()
          || summary.queueId() == Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID
          || runtime.catalog.isDeadLetterQueue(summary.queueId());
    }

    /** Unlike an age, the result does not depend on when each shard is asked. */
    private static long invertTime(long storedAtMs) {
      return Long.MAX_VALUE - storedAtMs;
    }

    private boolean matchesName(String name) {
      return name.startsWith(request.getNamePrefix())
          && name.toLowerCase(Locale.ROOT).contains(substring)
          && call.principal.canSeeQueue(name);
    }

    private void addCandidate(int queueId, QueueRank rank) {
      if (request.getOrder() == RankQueues.Order.AGE) {
        ageCandidates.add(new Candidate(queueId, rank));
      } else {
        addRank(rank);
      }
    }

    private void addRank(QueueRank rank) {
      if (!rank.getPartial()) {
        topQueues.addRank(rank);
      } else if (rank.getValue() != 0 || (ranksDeadLetters() && !rank.getWithoutDeadLetters())) {
        call.response.addQueueRanks(rank);
      }
    }

    private boolean hasAgeCandidate() {
      return !ageCandidates.isEmpty()
          && ageCandidates.element().bound().getValue() >= topQueues.getMinValue();
    }

    private void searchAges() {
      if (!hasAgeCandidate()) {
        rankingCount--;
        call.response.addAllQueueRanks(topQueues.listRanks());
        call.setNextCursor(null, RouteKeys.END_KEY);
        call.respondAfterCommit();
      } else if (runtime.loop.getMonotonicMs() >= deadlineMs) {
        failRanking(FailureCode.OVERLOADED, "the shard is still reading the ages of its queues");
      } else {
        DependentTask searches = new DependentTask();
        for (OldestMessageFinder finder : finders) {
          if (hasAgeCandidate()) {
            searches.addDependency();
            searchAge(finder, ageCandidates.remove(), searches::resolveDependency);
          }
        }
        searches.start(() -> runtime.scheduleTask(0, this::searchAges));
      }
    }

    private void searchAge(OldestMessageFinder finder, Candidate candidate, Runnable onFound) {
      DependentTask load = new DependentTask();
      QueueState queue = queues.acquireQueue(candidate.queueId(), load);
      load.start(
          () ->
              finder.findOldestTime(
                  queue,
                  oldest -> {
                    addRank(
                        candidate.bound().toBuilder()
                            .setValue(invertTime(oldest.storedAtMs()))
                            .setUpperBound(!oldest.exact())
                            .build());
                    onFound.run();
                  }));
    }

    private void failRanking(FailureCode code, String detail) {
      rankingCount--;
      call.failAfterCommit(code, detail);
    }
  }
}
