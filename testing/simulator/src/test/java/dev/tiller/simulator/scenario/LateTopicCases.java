package dev.tiller.simulator.scenario;

import dev.tiller.client.admin.TopicAdmin;
import java.time.Duration;

/** The scripts of {@link LateRequestCases} for topics. */
final class LateTopicCases {
  private static final String TOPIC = "events";

  private final Pipeline pipeline;
  private final TopicAdmin topics;

  LateTopicCases(Pipeline pipeline) {
    this.pipeline = pipeline;
    topics = pipeline.getAdmin().getTopicAdmin();
  }

  Runnable createThenDelete() {
    pipeline.awaitResult(topics.putTopic(TOPIC));
    return () -> pipeline.awaitResult(topics.deleteTopic(TOPIC));
  }

  Runnable updateTwice() {
    pipeline.awaitResult(topics.putTopic(TOPIC, Duration.ofHours(1)));
    return () -> pipeline.awaitResult(topics.putTopic(TOPIC, Duration.ofHours(2)));
  }

  Runnable deleteThenCreate() {
    createThenDelete().run();
    return () -> pipeline.awaitResult(topics.putTopic(TOPIC));
  }

  Runnable subscribeThenUnsubscribe() {
    pipeline.awaitResult(topics.putTopic(TOPIC));
    pipeline.awaitResult(topics.putSubscription(TOPIC, Pipeline.INPUT));
    return () -> pipeline.awaitResult(topics.deleteSubscription(TOPIC, Pipeline.INPUT));
  }

  Runnable unsubscribeThenSubscribe() {
    subscribeThenUnsubscribe().run();
    return () -> pipeline.awaitResult(topics.putSubscription(TOPIC, Pipeline.INPUT));
  }
}
