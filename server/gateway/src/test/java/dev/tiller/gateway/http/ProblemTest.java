package dev.tiller.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class ProblemTest {
  @Test
  void cancellationIsNotAnInternalError() {
    Problem problem = Problem.fromFailure(new CompletionException(new CancellationException()));

    assertThat(problem.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(problem.detail()).isEqualTo("the request was cancelled");
  }
}
