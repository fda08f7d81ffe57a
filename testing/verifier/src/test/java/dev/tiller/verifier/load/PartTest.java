package dev.tiller.verifier.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartTest {
  @ParameterizedTest
  @CsvSource({"1, 16", "7, 3", "7, 1000", "100, 10000", "1000, 10001"})
  void partsRunEachWorkerOnce(int partCount, int workerCount) {
    int[] workers =
        IntStream.range(0, partCount)
            .flatMap(index -> listWorkers(new Part(index, partCount), workerCount))
            .sorted()
            .toArray();

    assertThat(workers).isEqualTo(IntStream.range(0, workerCount).toArray());
  }

  @Test
  void partHasWorkersOfEachTenthOfTheTraffic() {
    assertThat(listWorkers(new Part(99, 100), 10_000).map(worker -> worker / 1000).distinct())
        .hasSize(10);
  }

  private static IntStream listWorkers(Part part, int workerCount) {
    return part.listWorkerRanges(workerCount).stream()
        .flatMapToInt(range -> IntStream.range(range.start(), range.end()));
  }
}
