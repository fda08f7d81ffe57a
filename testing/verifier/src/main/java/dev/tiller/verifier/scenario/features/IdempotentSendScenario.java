package dev.tiller.verifier.scenario.features;

import dev.tiller.client.Message;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.scenario.scale.BrokerProbe;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Alternates a producer's sends with idempotent ones, whose records accumulate in one queue. */
public final class IdempotentSendScenario implements Scenario {
  private static final int RECORD_COUNT = 20_000_000;
  private static final int ROUND_COUNT = 4;
  private static final int KEY_COUNT = 100_000;
  private static final int MAX_HEAP_GROWTH_MIB = 64;

  private final byte[] body = ClosedLoopLoad.createBody(ClosedLoopLoad.BODY_BYTES);

  @Override
  public String getName() {
    return "idempotent-sends";
  }

  @Override
  public String getDescription() {
    return "Up to 20 million records, idempotent sends reach 70% of a producer's rate in flat memory.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int sendCount = context.applyScale(RECORD_COUNT / ROUND_COUNT);
    // This shortens the waits for empty buffers. Under load, the log starts checkpoints sooner.
    try (LocalCluster cluster =
            context.startCluster(
                3, broker -> broker.putSetting("replication.checkpoints.interval-ms", "6000"));
        BrokerProbe probe = new BrokerProbe(cluster);
        ClosedLoopLoad load = new ClosedLoopLoad(cluster)) {
      String queue = load.createQueue();
      load.startWorkers(queue, true, (message, transaction) -> {});
      ClosedLoopLoad.Sender plain =
          (client, producer, index) -> producer.send(createMessage(queue));
      ClosedLoopLoad.Sender idempotent =
          (client, producer, index) ->
              client.sendIdempotent(
                  createMessage(queue),
                  new UUID(ThreadLocalRandom.current().nextLong(), index).toString());
      load.measureRate(sendCount / 4, 1, plain);
      load.measureRate(sendCount / 5, 1, idempotent);
      RateComparison rates = new RateComparison(report, "idempotent");
      List<Double> heapsMib = new ArrayList<>();
      for (int round = 1; round <= ROUND_COUNT; round++) {
        rates.addRound(
            load.measureRate(sendCount / 4, 1, plain), load.measureRate(sendCount, 1, idempotent));
        report.addFigure(
            "idempotent.round_" + round + ".resident_mib", Math.rint(probe.measureResidentMib()));
        if (round == 1 || round == ROUND_COUNT) {
          heapsMib.add(probe.measureIdleHeapMib());
        }
      }
      load.verifyCounts(
          queue,
          sendCount / 5 + (ROUND_COUNT + 1L) * (sendCount / 4) + (long) ROUND_COUNT * sendCount);
      rates.expectMedianRatio(0.7);
      report.expectAtMost(
          "idempotent.heap_growth_mib", heapsMib.get(1) - heapsMib.get(0), MAX_HEAP_GROWTH_MIB);
    }
  }

  private Message createMessage(String queue) {
    return Message.of(queue, "key-" + ThreadLocalRandom.current().nextInt(KEY_COUNT), body);
  }
}
