package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

final class Refusals {
  private Refusals() {}

  /** Asserts that {@code operation} fails, and returns the cause. */
  static TillerException awaitRefusal(CompletableFuture<?> operation) {
    return (TillerException)
        assertThat(operation)
            .failsWithin(Duration.ofSeconds(30))
            .withThrowableThat()
            .havingCause()
            .isInstanceOf(TillerException.class)
            .actual();
  }
}
