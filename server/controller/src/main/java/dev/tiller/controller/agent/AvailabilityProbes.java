package dev.tiller.controller.agent;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers whether this broker can serve requests and whether it is safe to stop. Each result is
 * empty if the probe passes, and otherwise has the reason. Thread-safe.
 */
public final class AvailabilityProbes {
  private static final Optional<String> NOT_JOINED =
      Optional.of("the broker has not joined a cluster");

  /** Far above the delay of a disk that is merely saturated. */
  private static final int MAX_FLUSH_DELAY_MS = 20_000;

  private final AgentContext context;
  private final LocalView localView;
  private final HeartbeatSender heartbeats;
  private final MetadataSynchronizer synchronizer;
  private boolean stopCheckRunning;
  private Map<Integer, Set<Integer>> unelectableIdsByShard = Map.of();

  /** Shared by the callers that arrive during a check, whose result would predate their call. */
  private @Nullable CompletableFuture<Optional<String>> nextStopResult;

  AvailabilityProbes(
      AgentContext context,
      LocalView localView,
      HeartbeatSender heartbeats,
      MetadataSynchronizer synchronizer) {
    this.context = context;
    this.localView = localView;
    this.heartbeats = heartbeats;
    this.synchronizer = synchronizer;
  }

  /**
   * Passes while the broker is in contact with any working shard and its disk is not hung. It
   * forwards requests to every shard, so the state of its own replicas does not matter beyond that.
   */
  public CompletableFuture<Optional<String>> checkCanServe() {
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    context
        .getLoop()
        .execute(
            () ->
                localView.pollReplicas(
                    reports ->
                        result.complete(
                            findServingFault(
                                reports.stream()
                                    .anyMatch(report -> report.getRoute().getLeaderId() != 0)))));
    return result;
  }

  /**
   * Passes if each of the broker's shards is verified here, and keeps a quorum of verified, current
   * replicas without it.
   */
  public synchronized CompletableFuture<Optional<String>> checkSafeToStop() {
    if (nextStopResult == null) {
      nextStopResult = new CompletableFuture<>();
      context.getLoop().execute(this::startStopCheck);
    }
    return nextStopResult.copy();
  }

  /** Returns that part of the last {@link StopCheck.Result}. Call it on the agent's loop. */
  Map<Integer, Set<Integer>> getUnelectableIdsByShard() {
    return unelectableIdsByShard;
  }

  private Optional<String> findServingFault(boolean hasReplicaWithLeader) {
    if (!hasJoined()) {
      return NOT_JOINED;
    }
    if (heartbeats.isStopping()) {
      return Optional.of("the broker is stopping");
    }
    long flushDelayMs = context.environment().replicas().getFlushDelayMs();
    if (flushDelayMs > MAX_FLUSH_DELAY_MS) {
      return Optional.of(
          "a write to the broker's disk has been pending for " + flushDelayMs + " ms");
    }
    return hasReplicaWithLeader || heartbeats.wasLastHeartbeatAnswered()
        ? Optional.empty()
        : Optional.of("the broker reaches neither the controller nor a leader of its shards");
  }

  /** Runs one check at a time, since callers need no token and each check queries other brokers. */
  private synchronized void startStopCheck() {
    CompletableFuture<Optional<String>> result = nextStopResult;
    if (stopCheckRunning || result == null) {
      return;
    }
    nextStopResult = null;
    if (!hasJoined()) {
      result.complete(NOT_JOINED);
      return;
    }
    if (!synchronizer.isVerified()) {
      // A restored cache can lack shards of which this broker is a voter.
      result.complete(
          Optional.of("the broker has not read its shards from the controller since it started"));
      return;
    }
    stopCheckRunning = true;
    StopCheck check =
        new StopCheck(
            context,
            outcome -> {
              unelectableIdsByShard = outcome.unelectableIdsByShard();
              finishStopCheck(result, outcome.fault());
            });
    SeedCheck.checkSeeds(
        context,
        fault -> {
          if (fault.isPresent()) {
            finishStopCheck(result, fault);
          } else {
            localView.pollReplicas(check::start);
          }
        });
  }

  private void finishStopCheck(CompletableFuture<Optional<String>> result, Optional<String> fault) {
    stopCheckRunning = false;
    result.complete(fault);
    startStopCheck();
  }

  private boolean hasJoined() {
    return context.metadata().findBroker(context.membership().getBrokerId()) != null;
  }
}
