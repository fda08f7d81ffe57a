package dev.tiller.verifier.scenario.features;

import dev.tiller.client.Message;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Alternates commits that have three outputs with commits that send to a topic of three queues. */
public final class TopicScenario implements Scenario {
  private static final int SEND_COUNT = 400_000;
  private static final int ROUND_COUNT = 4;
  private static final int SUBSCRIBER_COUNT = 3;
  private static final int KEY_COUNT = 100_000;
  private static final String TOPIC = "events";

  private final byte[] body = ClosedLoopLoad.createBody(ClosedLoopLoad.BODY_BYTES);
  private volatile boolean usesTopic;

  @Override
  public String getName() {
    return "topic-copies";
  }

  @Override
  public String getDescription() {
    return "A commit to a topic with three subscriptions is within 5% of one with three outputs.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int sendCount = context.applyScale(SEND_COUNT);
    try (LocalCluster cluster = context.startCluster(3);
        ClosedLoopLoad load = new ClosedLoopLoad(cluster)) {
      String input = load.createQueue();
      List<String> subscribers =
          Stream.generate(load::createQueue).limit(SUBSCRIBER_COUNT).toList();
      TopicAdmin topics = load.getAdmin().getTopicAdmin();
      topics.putTopic(TOPIC).join();
      for (String queue : subscribers) {
        topics.putSubscription(TOPIC, queue).join();
        load.startWorkers(queue, true, (message, transaction) -> {});
      }
      load.startWorkers(
          input,
          false,
          (message, transaction) -> {
            if (usesTopic) {
              transaction.send(Message.toTopic(TOPIC, message.key(), body));
            } else {
              subscribers.forEach(queue -> transaction.send(queue, message.key(), body));
            }
          });
      measureRate(load, input, sendCount, false);
      measureRate(load, input, sendCount, true);
      RateComparison rates = new RateComparison(report, "topic");
      for (int round = 0; round < ROUND_COUNT; round++) {
        // The rates drift over a run, so the two take turns at being first.
        boolean isTopicFirst = round % 2 == 1;
        double firstRate = measureRate(load, input, sendCount, isTopicFirst);
        double secondRate = measureRate(load, input, sendCount, !isTopicFirst);
        rates.addRound(
            isTopicFirst ? secondRate : firstRate, isTopicFirst ? firstRate : secondRate);
      }
      subscribers.forEach(queue -> load.verifyCounts(queue, 2L * (ROUND_COUNT + 1) * sendCount));
      rates.expectMedianRatio(0.95);
    }
  }

  private double measureRate(ClosedLoopLoad load, String input, int sendCount, boolean withTopic) {
    usesTopic = withTopic;
    return load.measureRate(
        sendCount,
        SUBSCRIBER_COUNT,
        (client, producer, index) -> producer.send(input, "key-" + index % KEY_COUNT, body));
  }
}
