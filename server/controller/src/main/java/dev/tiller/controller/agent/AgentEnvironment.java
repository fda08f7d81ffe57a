package dev.tiller.controller.agent;

import dev.tiller.controller.backup.BackupEnvironment;
import dev.tiller.shard.replica.LocalRecords;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The parts of its broker that a control agent uses.
 *
 * @param random used on {@code loop} only; it must yield other values after each restart
 */
public record AgentEnvironment(
    EventLoop loop,
    Network network,
    RandomGenerator random,
    ReplicaManager replicas,
    LocalRecords localRecords,
    AgentListener listener,
    BackupEnvironment backups) {
  /** Passes a future's result to {@code action} on the loop. A failure is thrown on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // The derived future carries no further result.
  <T> void runWhenComplete(CompletableFuture<T> future, Consumer<T> action) {
    future.whenComplete((result, failure) -> loop.execute(() -> action.accept(future.join())));
  }

  /** Passes a future's result or its failure to one of the actions, on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // The derived future carries no further result.
  <T> void runWhenComplete(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete(
        (result, failure) ->
            loop.execute(
                failure == null
                    ? () -> onSuccess.accept(result)
                    : () -> onFailure.accept(failure)));
  }
}
