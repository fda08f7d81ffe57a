package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EnvironmentVariablesTest {
  @Test
  void onlyMisspelledVariablesAreUnknown() {
    List<String> variables =
        List.of(
            "PATH",
            "TILLER_TOKEN",
            "TILLER_DATA_DIR",
            "TILLER_CONFIG",
            "TILLER_STORE_CACHE_BYTES",
            "TILLER_DATADIR",
            "TILLER_STORE_CACHE",
            "tiller_zone");
    assertThat(EnvironmentVariables.findUnknownVariables(variables))
        .containsExactly("TILLER_DATADIR", "TILLER_STORE_CACHE", "tiller_zone");
  }
}
