package dev.tiller.simulator.fleet;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.settings.SettingOverrides;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The default settings, with rates and buffer sizes divided by the cost scale. A full buffer or
 * window then holds as much time as on a real machine. Constants in the code are not scaled.
 */
final class ScaledSettings {
  private static final Pattern SCALED_NAMES =
      Pattern.compile(".*(-bytes|-per-s|-per-second|sends-per-shard)");

  /** These classify one message, or describe the disk. */
  private static final Pattern UNSCALED_NAMES =
      Pattern.compile(".*(min-body|small-send|reserve)-bytes|store\\..*|wal\\.(?!max-pending).*");

  /** Fixed, so that a run does not depend on the machine. */
  private static final long HEAP_BYTES = 4L << 30;

  private ScaledSettings() {}

  static BrokerSettings createBrokerSettings(FleetSpec spec) {
    BrokerSettings defaults =
        SettingOverrides.applyOverrides(
            BrokerSettings.class,
            BrokerSettings.DEFAULT,
            Map.of(
                "max-pending-commit-bytes",
                Long.toString(HEAP_BYTES / 16),
                "queue-memory-bytes",
                Long.toString(HEAP_BYTES / 100 * 45)));
    return scaleSettings(
        BrokerSettings.class,
        SettingOverrides.applyOverrides(BrokerSettings.class, defaults, spec.settings()),
        spec);
  }

  static ClientSettings.Tuning createClientTuning(FleetSpec spec) {
    return scaleSettings(ClientSettings.Tuning.class, ClientSettings.Tuning.DEFAULT, spec);
  }

  private static <T extends Record> T scaleSettings(Class<T> type, T settings, FleetSpec spec) {
    Map<String, String> overrides = new HashMap<>();
    SettingOverrides.listSettings(settings)
        .forEach(
            (name, value) -> {
              if (value instanceof Number number
                  && SCALED_NAMES.matcher(name).matches()
                  && !UNSCALED_NAMES.matcher(name).matches()) {
                overrides.put(name, Long.toString(spec.divideByScale(number.longValue())));
              }
            });
    return SettingOverrides.applyOverrides(type, settings, overrides);
  }
}
