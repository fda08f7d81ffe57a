package dev.tiller.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RouteKeysTest {
  @Test
  void spreadsConsecutiveQueuesEvenly() {
    int[] queueCounts = new int[8];
    for (int number = 1; number <= 800; number++) {
      int queueId = RouteKeys.toQueueId(number);
      assertThat(RouteKeys.toQueueNumber(queueId)).isEqualTo(number);
      queueCounts[queueId >> 28]++;
    }
    assertThat(queueCounts).containsOnly(100);
  }

  @Test
  void spreadsSimilarKeysOverTheirQueue() {
    int[] keyCounts = new int[16];
    for (int index = 0; index < 16_000; index++) {
      long routeKey = RouteKeys.ofKey(5, ByteString.copyFromUtf8("container-" + index));
      assertThat(RouteKeys.getQueueId(routeKey)).isEqualTo(5);
      keyCounts[(int) routeKey >>> 28]++;
    }
    assertThat(Arrays.stream(keyCounts)).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void keepsTheLastQueueInsideTheKeySpace() {
    long endKey = RouteKeys.getQueueEnd(RouteKeys.toQueueId(RouteKeys.MAX_QUEUE_NUMBER));

    assertThat(endKey).isBetween(1L, RouteKeys.END_KEY);
  }
}
