package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.chooseItem;
import static dev.tiller.historychecker.Context.sleepMs;

import dev.tiller.client.ProducerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Requests that the minority side of a partition must not accept. */
record MinorityProbes(
    Context context, Producers producers, Consumers consumers, Producers.AnonymousSender sender) {
  /**
   * Opens producers and takes leases, and returns valid requests to make through the {@code
   * minority} brokers.
   */
  List<Runnable> prepareProbes(Random random, List<Integer> minority) {
    List<Runnable> probes = new ArrayList<>();
    IntStream.range(0, 16)
        .mapToObj(
            index ->
                sender.sendMessage(
                    new TestMessage(context.allocateUid(), Queues.MINORITY, "k" + index), "normal"))
        .toList()
        .forEach(CompletableFuture::join);
    for (var run : consumers.receiveRuns(context.javaEndpoint, Queues.MINORITY, 1, 15_000)) {
      Endpoint endpoint = context.getHttpEndpoint(chooseItem(random, minority));
      probes.add(
          () -> {
            consumers.commitProposal(endpoint, run.get(0));
            consumers.commitUntilResolved(run.get(0));
          });
    }
    for (int index = 0; index < 24; index++) {
      Endpoint endpoint = context.getHttpEndpoint(chooseItem(random, minority));
      String name = "minority-" + context.allocateId();
      ProducerSession session = producers.openSession(context.javaEndpoint, name);
      List<TestMessage> batch = List.of(producers.createMessage(random));
      int delayMs = index < 12 ? 0 : random.nextInt(4000);
      if (session != null) {
        probes.add(
            () -> {
              sleepMs(delayMs);
              producers.sendBatch(
                  endpoint, name, session.epoch(), session.nextSequence(), batch, "normal");
            });
      }
    }
    return probes;
  }
}
