package dev.tiller.controller.planner;

import static dev.tiller.protocol.RouteKeys.END_KEY;
import static dev.tiller.protocol.RouteKeys.getQueueEnd;
import static dev.tiller.protocol.RouteKeys.getQueueStart;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ExpectedRatesTest {
  @Test
  void spreadsAQueuesRateOverItsKeys() {
    ExpectedRates rates = new ExpectedRates(new TreeMap<>(Map.of(2, 100, 5, 800)));
    long middleKey = getQueueStart(5) + (1L << 31);

    assertThat(rates.computeRate(-1, 0)).isZero();
    assertThat(rates.computeRate(0, middleKey)).isEqualTo(500);
    assertThat(rates.divideRange(middleKey, END_KEY, 2)).containsExactly(middleKey + (1L << 30));
  }

  @Test
  void neverDividesAQuietQueue() {
    ExpectedRates rates = new ExpectedRates(new TreeMap<>(Map.of(1, 400, 3, 100, 5, 450)));

    assertThat(rates.divideRange(0, END_KEY, 2)).containsExactly(getQueueEnd(3));
  }
}
