package dev.tiller.verifier.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficModelTest {
  private static final int QUEUE_COUNT = 100;

  private final TrafficModel traffic =
      new TrafficModel(
          WorkloadParser.parseFile(WorkloadParserTest.EXAMPLES.resolve("freight.json")));

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 5000})
  void assignsAWorkerToEveryQueue(int workerCount) {
    assertThat(
            IntStream.range(0, workerCount)
                .flatMap(worker -> traffic.listAssignedQueues(worker, workerCount))
                .distinct())
        .hasSize(QUEUE_COUNT);
  }

  @Test
  void assignsWorkersInProportionToTraffic() {
    // The first of 100 queues with Zipf 1.0 has 19.28% of the traffic.
    assertThat(
            IntStream.range(0, 1000)
                .filter(worker -> traffic.listAssignedQueues(worker, 1000).anyMatch(q -> q == 0)))
        .hasSize(193);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.8, 1, 2.5})
  void drawsKeysWithZipfProbabilities(double exponent) {
    int sampleCount = 200_000;
    int[] counts = new int[20];
    ZipfSampler sampler = new ZipfSampler(counts.length, exponent);
    SplittableRandom random = new SplittableRandom(1);
    IntStream.range(0, sampleCount).forEach(sample -> counts[sampler.drawIndex(random)]++);

    double totalWeight =
        IntStream.rangeClosed(1, counts.length)
            .mapToDouble(rank -> Math.pow(rank, -exponent))
            .sum();
    for (int index = 0; index < counts.length; index++) {
      double expected = sampleCount * Math.pow(index + 1, -exponent) / totalWeight;
      assertThat((double) counts[index]).isCloseTo(expected, within(5 * Math.sqrt(expected)));
    }
  }
}
