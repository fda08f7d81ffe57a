package dev.tiller.backup.s3;

import java.time.Duration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkServiceClientConfiguration;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;

/** For how long a call to S3 is repeated after transient failures. */
final class Retries {
  private Retries() {}

  /** Retries for 8 to 16 s. */
  static RetryStrategy createDefault() {
    return createStrategy(
        8,
        BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(200), Duration.ofSeconds(5)));
  }

  /** Makes one call retry for 4 s, well within a client's default timeout. */
  static void limitToFirstRead(SdkServiceClientConfiguration.Builder configuration) {
    RetryStrategy strategy =
        createStrategy(9, BackoffStrategy.fixedDelayWithoutJitter(Duration.ofMillis(500)));
    configuration.overrideConfiguration(overrides -> overrides.retryStrategy(strategy));
  }

  private static RetryStrategy createStrategy(int maxAttempts, BackoffStrategy backoff) {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(maxAttempts)
        .backoffStrategy(backoff)
        .throttlingBackoffStrategy(backoff)
        .circuitBreakerEnabled(false)
        .build();
  }
}
