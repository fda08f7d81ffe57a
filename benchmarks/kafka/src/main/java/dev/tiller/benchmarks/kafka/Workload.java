package dev.tiller.benchmarks.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The freight workload. Topic, key and payload are pure functions of (stage, sendId). */
final class Workload {
  static final int KEY_COUNT = 1_000_000;
  static final int MIN_MESSAGE_BYTES = 1024;
  static final int MAX_MESSAGE_BYTES = 4096;

  record Message(int topicIndex, int key, int length, int payloadOffset) {}

  private final byte[] randomBytes = new byte[16 << 20];
  private final double[] topicCdf;
  private final double[][] keyCdfs;
  private final int[] firstKeys;
  private final int[] partitionCounts;
  private final String[][] topicNames;

  /** Each topic gets max(1, round(partitionTarget * its traffic share)) partitions. */
  Workload(int queueCount, int partitionTarget, double keyZipf) {
    new SplittableRandom(1).nextBytes(randomBytes);
    topicCdf = computeZipfCdf(queueCount, 1.0);
    keyCdfs = new double[queueCount][];
    firstKeys = new int[queueCount + 1];
    partitionCounts = new int[queueCount];
    topicNames = new String[2][queueCount];
    for (int index = 0; index < queueCount; index++) {
      firstKeys[index + 1] = (int) Math.round(topicCdf[index] * KEY_COUNT);
      keyCdfs[index] = computeZipfCdf(firstKeys[index + 1] - firstKeys[index], keyZipf);
      partitionCounts[index] =
          (int) Math.max(1, Math.round(partitionTarget * getTrafficShare(index)));
      topicNames[0][index] = "stage1-" + index;
      topicNames[1][index] = "stage2-" + index;
    }
  }

  static String getChangelogTopic(int stage) {
    return "changelog-stage" + stage;
  }

  Message generateMessage(int stage, int sendId) {
    SplittableRandom random = new SplittableRandom(2L * sendId + stage);
    int topicIndex = sampleIndex(topicCdf, random);
    return new Message(
        topicIndex,
        firstKeys[topicIndex] + sampleIndex(keyCdfs[topicIndex], random),
        random.nextInt(MIN_MESSAGE_BYTES, MAX_MESSAGE_BYTES + 1),
        random.nextInt(randomBytes.length - MAX_MESSAGE_BYTES));
  }

  /** The record value is the 4-byte sendId followed by random bytes. */
  ProducerRecord<Integer, byte[]> createRecord(int stage, int sendId) {
    Message message = generateMessage(stage, sendId);
    byte[] value =
        Arrays.copyOfRange(
            randomBytes, message.payloadOffset(), message.payloadOffset() + message.length());
    ByteBuffer.wrap(value).putInt(sendId);
    return new ProducerRecord<>(
        topicNames[stage - 1][message.topicIndex()],
        message.key() % partitionCounts[message.topicIndex()],
        message.key(),
        value);
  }

  boolean isExpectedRecord(int stage, int sendId, int key, byte[] value) {
    Message message = generateMessage(stage, sendId);
    return key == message.key()
        && Arrays.equals(
            value,
            Integer.BYTES,
            value.length,
            randomBytes,
            message.payloadOffset() + Integer.BYTES,
            message.payloadOffset() + message.length());
  }

  /**
   * Divides the partitions of {@code stage} into {@code groupCount} groups of similar expected
   * traffic.
   */
  List<List<TopicPartition>> balancePartitions(int stage, int groupCount) {
    record WeightedPartition(TopicPartition partition, double weight) {}
    List<WeightedPartition> partitions = new ArrayList<>();
    for (int index = 0; index < partitionCounts.length; index++) {
      for (int partition = 0; partition < partitionCounts[index]; partition++) {
        partitions.add(
            new WeightedPartition(
                new TopicPartition(topicNames[stage - 1][index], partition),
                getTrafficShare(index) / partitionCounts[index]));
      }
    }
    if (partitions.size() < groupCount) {
      throw new IllegalArgumentException(
          "partition count "
              + partitions.size()
              + " is less than "
              + groupCount
              + " workers or brokers; increase --partitions");
    }
    partitions.sort(Comparator.comparingDouble(WeightedPartition::weight).reversed());
    List<List<TopicPartition>> groups = new ArrayList<>();
    for (int index = 0; index < groupCount; index++) {
      groups.add(new ArrayList<>());
    }
    double[] groupWeights = new double[groupCount];
    for (WeightedPartition partition : partitions) {
      int minIndex = 0;
      for (int index = 1; index < groupCount; index++) {
        if (groupWeights[index] < groupWeights[minIndex]) {
          minIndex = index;
        }
      }
      groups.get(minIndex).add(partition.partition());
      groupWeights[minIndex] += partition.weight();
    }
    return groups;
  }

  List<String> getTopics(int stage) {
    return List.of(topicNames[stage - 1]);
  }

  /** Returns the expected fraction of the messages of {@code stage} that {@code partitions} get. */
  double computeTrafficShare(int stage, List<TopicPartition> partitions) {
    return partitions.stream()
        .mapToInt(partition -> getTopics(stage).indexOf(partition.topic()))
        .mapToDouble(topicIndex -> getTrafficShare(topicIndex) / partitionCounts[topicIndex])
        .sum();
  }

  private double getTrafficShare(int topicIndex) {
    return topicCdf[topicIndex] - (topicIndex == 0 ? 0 : topicCdf[topicIndex - 1]);
  }

  private static double[] computeZipfCdf(int size, double exponent) {
    double[] cdf = new double[size];
    double total = 0;
    for (int index = 0; index < size; index++) {
      total += Math.pow(index + 1, -exponent);
      cdf[index] = total;
    }
    for (int index = 0; index < size; index++) {
      cdf[index] /= total;
    }
    return cdf;
  }

  private static int sampleIndex(double[] cdf, SplittableRandom random) {
    int index = Arrays.binarySearch(cdf, random.nextDouble());
    return index >= 0 ? index : -index - 1;
  }
}
