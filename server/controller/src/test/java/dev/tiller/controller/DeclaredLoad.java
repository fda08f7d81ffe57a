package dev.tiller.controller;

import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.QueueEntry;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Two stages of queues with Zipf rates, created with those rates in a random order. */
final class DeclaredLoad {
  private final FakeCluster cluster;
  private final List<QueueEntry> queues;

  DeclaredLoad(FakeCluster cluster, int queuesPerStage, int sendsPerS) {
    this.cluster = cluster;
    double harmonicSum =
        IntStream.rangeClosed(1, queuesPerStage).mapToDouble(rank -> 1.0 / rank).sum();
    List<Integer> rates = new ArrayList<>();
    for (int rank = 1; rank <= queuesPerStage; rank++) {
      rates.addAll(Collections.nCopies(2, (int) (sendsPerS / harmonicSum / rank / 2)));
    }
    Collections.shuffle(rates, new Random(1));
    List<RecordingCall> calls = new ArrayList<>();
    for (int rate : rates) {
      QueueChanges.Builder changes = QueueChanges.newBuilder().setExpectedSendsPerS(rate);
      calls.add(
          cluster.startControllerCall(
              FakeCluster.createPutRequest("queue-" + calls.size(), changes), TestPrincipal.ADMIN));
    }
    queues =
        calls.stream().map(call -> cluster.awaitResponse(call).getController().getQueue()).toList();
  }

  void startTraffic() {
    for (QueueEntry queue : queues) {
      int sendsPerS = queue.getExpectedSendsPerS();
      cluster.putQueueLoad(queue.getQueue().getQueueId(), 2.0 * sendsPerS, 1 + sendsPerS / 25);
    }
    cluster.shards.values().forEach(cluster::updateLoad);
  }
}
