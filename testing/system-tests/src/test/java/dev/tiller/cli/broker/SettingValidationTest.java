package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.config.SettingValidator;
import dev.tiller.settings.SettingOverrides;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingValidationTest {
  private static final BrokerSettings DEFAULT_SETTINGS = SettingValidator.parseSettings(Map.of());
  private static final Map<String, Object> DEFAULTS =
      SettingOverrides.listSettings(DEFAULT_SETTINGS);

  @Test
  void everyNumericSettingHasRangeThatIncludesItsDefault() {
    DEFAULTS.forEach(
        (name, value) -> {
          assertThat(parseSetting(name, value.toString())).isEqualTo(DEFAULT_SETTINGS);
          if (value instanceof Number) {
            for (String invalid : List.of("-1", Long.toString(Long.MAX_VALUE))) {
              assertThatThrownBy(() -> parseSetting(name, invalid))
                  .hasMessageContaining(name + " is " + invalid + " but must be from");
            }
          }
        });
  }

  @ParameterizedTest
  @CsvSource({
    "queue.sizes.max-window-bytes, 0, must be from 1024",
    "queue.sizes.page-rows, 0, must be from 1",
    "queue.timing.tick-ms, 0, must be from 10",
    "router.frame-spacing.max-interval-ms, 101, must be from 0 to 100",
    "replication.snapshots.chunk-bytes, 67108864, to 16777216",
    "router.ping-interval-ms, 1200, router.silence-timeout-ms is 1200 but must be at least 2 times",
    "router.ping-interval-ms, 40, router.frame-spacing.max-interval-ms (40)",
    "router.max-retry-delay-ms, 60000, control.broker-timeout-ms is 3000",
    "wal.block-bytes, 512, multiple of 4096 unless buffered-wal",
    "queue-memory-bytes, 100000000000000, but the heap has"
  })
  void refusesValueThatWouldStopService(String name, String value, String expectedMessage) {
    assertThatThrownBy(() -> parseSetting(name, value))
        .hasMessageContainingAll(name, expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "queue.prepares.min-saved-bytes",
        "router.frame-spacing.max-interval-ms",
        "control.planner.repair-delay-ms"
      })
  void acceptsZeroWhereItHasAMeaning(String name) {
    assertThat(SettingOverrides.listSettings(parseSetting(name, "0")).get(name)).hasToString("0");
  }

  private static BrokerSettings parseSetting(String name, String value) {
    return RunConfiguration.parse(Map.of("data-dir", "data", name, value)).broker().settings();
  }
}
