package dev.tiller.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.gateway.api.BulkResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkResultTest {
  @Test
  void changedKeysAreSkipped() {
    assertThat(applyOutcomes("OK CONFLICT OK")).isEqualTo(new BulkResult(2, 1, null));
  }

  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE OK, OUTCOME_UNKNOWN",
    "UNAVAILABLE OUTCOME_UNKNOWN OVERLOADED, OUTCOME_UNKNOWN",
    "CONFLICT PERMISSION_DENIED, PERMISSION_DENIED"
  })
  void failureIsARefusalOnlyIfNoKeyCanHaveChanged(String outcomes, ErrorCode expectedCode) {
    assertThat(applyOutcomes(outcomes).getOverallFailure().getCode()).isEqualTo(expectedCode);
  }

  private static BulkResult applyOutcomes(String outcomes) {
    return BulkResult.applyAction(
            List.of(outcomes.split(" ", -1)),
            outcome ->
                outcome.equals("OK")
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(
                        new TillerException(ErrorCode.valueOf(outcome), "")))
        .join();
  }
}
