package dev.tiller.verifier.scenario.features;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs the blocking loops of a load. */
final class Threads {
  private Threads() {}

  /** Calls {@code task} with each index on a thread of its own, and waits for all. */
  static void runInParallel(int threadCount, IntConsumer task) {
    IntStream.range(0, threadCount)
        .mapToObj(
            index ->
                CompletableFuture.runAsync(
                    () -> task.accept(index), command -> new Thread(command).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
