package dev.tiller.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.FailureCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "delay_ms is 4611697013543665674 but must be from 0 to 31622400000, UNSUPPORTED_VERSION",
    "action 270 is unknown, UNSUPPORTED_VERSION",
    "delay_ms is 31622400001 but must be from 0 to 31622400000, INVALID_REQUEST",
  })
  void translatesThePreviousReleasesRefusalOfANewFeature(String detail, ErrorCode expected) {
    assertThat(
            Errors.toLeaseException(Failures.create(FailureCode.INVALID_REQUEST, detail), false)
                .getCode())
        .isEqualTo(expected);
  }
}
