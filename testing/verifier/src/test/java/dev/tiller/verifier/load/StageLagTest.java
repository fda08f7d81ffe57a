package dev.tiller.verifier.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.tiller.localcluster.Json;
import dev.tiller.verifier.workload.WorkloadParser;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StageLagTest {
  /** The sends are scheduled at 0.5 s, 1.5 s and 2.5 s. */
  private static final String WORKLOAD =
      """
      {"name": "lag", "seed": 1, "warmup_s": 0, "duration_s": 3, "rate": {"sends_per_s": 1},
       "queues": {"count": 1, "zipf": 0}, "keys": {"count": 1, "zipf": 0},
       "payload_bytes": {"min": 100, "max": 100}, "producers": {"count": 1},
       "stages": [
        {"workers": 1, "concurrency": 1, "lease_ms": 30000, "lag_ms": 10000,
         "handler_ms": {"p50": 0, "p99": 0}, "state_bytes": 0, "outputs": 2},
        {"workers": 1, "concurrency": 1, "lease_ms": 30000, "lag_ms": 5000,
         "handler_ms": {"p50": 0, "p99": 0}, "state_bytes": 0, "outputs": 0}]}
      """;

  @Test
  void handlersEndOneLagAfterTheirSends() throws JsonProcessingException {
    assertThat(listHandlerTimesMs(0, 1000, 4)).containsExactly(9500, 10_500, 11_500, 11_500);
  }

  @Test
  void laterStageAddsTheLagsAndHandlesEachOutput() throws JsonProcessingException {
    assertThat(listHandlerTimesMs(1, 0, 3)).containsExactly(15_250, 15_750, 16_250);
  }

  @Test
  void restartedProcessSkipsThePastSends() throws JsonProcessingException {
    assertThat(listHandlerTimesMs(0, 12_000, 1)).containsExactly(500);
  }

  private static long[] listHandlerTimesMs(int stageIndex, long nowMs, int handlerCount)
      throws JsonProcessingException {
    LoadPlan plan = LoadPlan.create(WorkloadParser.parseTree(Json.MAPPER.readTree(WORKLOAD)));
    StageLag lag = new StageLag(plan, stageIndex, Part.WHOLE_RUN, 1);
    return LongStream.generate(() -> Math.max(7, lag.takeDueUs(1000 * nowMs) / 1000 - nowMs))
        .limit(handlerCount)
        .toArray();
  }
}
