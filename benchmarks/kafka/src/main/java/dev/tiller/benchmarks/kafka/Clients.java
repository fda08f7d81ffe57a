package dev.tiller.benchmarks.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.jspecify.annotations.Nullable;

/** Factory for the Kafka clients, with their tuned configuration. */
record Clients(Options options, String bootstrapServers) {
  /**
   * Creates an idempotent producer, which is transactional unless {@code transactionalId} is null.
   */
  KafkaProducer<Integer, byte[]> createProducer(@Nullable String transactionalId) {
    Map<String, Object> config = createCommonConfig();
    config.put("acks", "all");
    config.put("enable.idempotence", true);
    config.put("batch.size", options.getInt("queues") <= 100 ? 1 << 20 : 256 << 10);
    config.put("max.in.flight.requests.per.connection", 1);
    config.put("buffer.memory", 512L << 20);
    config.put("max.request.size", 8 << 20);
    config.put(
        "linger.ms",
        options.getInt(transactionalId == null ? "producer-linger-ms" : "worker-linger-ms"));
    if (transactionalId != null) {
      config.put("transactional.id", transactionalId);
    }
    config.putAll(options.getMap("producer-config"));
    return new KafkaProducer<>(config, new IntegerSerializer(), new ByteArraySerializer());
  }

  KafkaConsumer<Integer, byte[]> createConsumer(String groupId) {
    Map<String, Object> config = createCommonConfig();
    config.put("group.id", groupId);
    config.put("isolation.level", "read_committed");
    config.put("enable.auto.commit", false);
    config.put("auto.offset.reset", "earliest");
    // A lagging worker releases one poll at a time, so large polls would make its commits uneven.
    config.put("max.poll.records", options.getInt("lag-ms") == 0 ? 50_000 : 500);
    config.put("max.partition.fetch.bytes", 16 << 20);
    config.putAll(options.getMap("consumer-config"));
    return new KafkaConsumer<>(config, new IntegerDeserializer(), new ByteArrayDeserializer());
  }

  private Map<String, Object> createCommonConfig() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "enable.metrics.push",
            false,
            "send.buffer.bytes",
            -1,
            "receive.buffer.bytes",
            -1,
            "retry.backoff.ms",
            2,
            "retry.backoff.max.ms",
            100));
  }
}
