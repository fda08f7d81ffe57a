package dev.tiller.broker.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tiller.settings.SettingOverrides;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantitiesTest {
  @ParameterizedTest
  @CsvSource({
    "store.cache-bytes, 256MiB, 268435456",
    "store.cache-bytes, 1.5 gib, 1610612736",
    "store.cache-bytes, 200MB, 200000000",
    "store.cache-bytes, 2097152, 2097152",
    "replication.snapshots.bytes-per-second, 1MiB, 1048576",
    "control.planner.repair-delay-ms, 1h30m, 5400000",
    "control.planner.repair-delay-ms, 1M 30S, 90000",
    "control.planner.repair-delay-ms, 0.25s, 250",
    "control.planner.repair-delay-ms, 250, 250"
  })
  void settingAcceptsUnits(String name, String text, String expectedValue) {
    assertThat(
            SettingOverrides.listSettings(SettingValidator.parseSettings(Map.of(name, text)))
                .get(name))
        .hasToString(expectedValue);
  }

  @ParameterizedTest
  @CsvSource({
    "store.cache-bytes, 256M, such as 256MiB",
    "store.cache-bytes, 30s, such as 256MiB",
    "store.cache-bytes, 1KiB, must be from",
    "store.cache-bytes, 99999999999TiB, below 2^63",
    "control.planner.repair-delay-ms, 30m1h, such as 30s",
    "control.planner.repair-delay-ms, 1h30, such as 30s",
    "control.planner.repair-delay-ms, -5s, such as 30s",
    "control.planner.repair-delay-ms, 0.5ms, whole number",
    "loop-count, 4s, value like"
  })
  void invalidQuantityNamesItsSetting(String name, String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SettingValidator.parseSettings(Map.of(name, text)))
        .withMessageContainingAll(name, text, expectedMessage);
  }
}
