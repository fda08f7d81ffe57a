package dev.tiller.broker.config;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.HeapBudgets;
import dev.tiller.settings.SettingDeclaration;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.storage.file.LocalFileSystem;
import dev.tiller.transport.ClientLimits;
import java.util.Map;
import java.util.Objects;

/**
 * Checks an operator's settings against their declared ranges and against each other. The settings
 * records check the relations that must also hold in the simulator.
 */
public final class SettingValidator {
  private static final String QUEUE_MEMORY = "queue-memory-bytes";
  private static final String MAX_BUFFERS = "replication.checkpoints.max-buffer-bytes";

  private final Map<String, Object> values;

  private SettingValidator(BrokerSettings settings) {
    values = SettingOverrides.listSettings(settings);
  }

  /**
   * Returns this machine's default settings with {@code overrides} applied.
   *
   * @throws IllegalArgumentException if a name is unknown or a value is invalid
   */
  public static BrokerSettings parseSettings(Map<String, String> overrides) {
    for (SettingDeclaration declaration :
        SettingDeclaration.listDeclarations(BrokerSettings.class)) {
      if (overrides.containsKey(declaration.name())) {
        declaration.checkRange(overrides.get(declaration.name()).strip());
      }
    }
    BrokerSettings settings =
        SettingOverrides.applyOverrides(
            BrokerSettings.class,
            BrokerSettings.DEFAULT,
            MachineDefaults.forThisProcess().addDefaults(overrides));
    new SettingValidator(settings).checkRelations();
    return settings;
  }

  private void checkRelations() {
    // A connection is pinged after one interval of silence, and the response is checked after two.
    requireAtLeast("router.silence-timeout-ms", 2, "router.ping-interval-ms");
    // Both a ping and its response can be delayed by frame spacing.
    requireAtLeast("router.ping-interval-ms", 2, "router.frame-spacing.max-interval-ms");
    // Otherwise a broker is reported down while it waits to reconnect to the controller.
    requireAtLeast("control.broker-timeout-ms", 2, "router.max-retry-delay-ms");
    checkHeapBudgets();
    checkWalAlignment();
  }

  private void checkWalAlignment() {
    long blockBytes = getValue("wal.block-bytes");
    if (Objects.equals(values.get("buffered-wal"), false)
        && blockBytes % LocalFileSystem.DIRECT_IO_ALIGNMENT_BYTES != 0) {
      throw new IllegalArgumentException(
          "setting wal.block-bytes is %d but must be a multiple of %d unless buffered-wal is true"
              .formatted(blockBytes, LocalFileSystem.DIRECT_IO_ALIGNMENT_BYTES));
    }
  }

  private void requireAtLeast(String name, int factor, String otherName) {
    if (getValue(name) < factor * getValue(otherName)) {
      throw new IllegalArgumentException(
          "setting %s is %d but must be at least %d times %s (%d)"
              .formatted(name, getValue(name), factor, otherName, getValue(otherName)));
    }
  }

  /** The defaults are accepted on any heap, since a lightly loaded broker does not fill them. */
  private void checkHeapBudgets() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long defaultBytes = new SettingValidator(BrokerSettings.DEFAULT).sumHeapBudgets();
    if (sumHeapBudgets() > Math.max(heapBytes, defaultBytes)) {
      throw new IllegalArgumentException(
          "the settings %s and %s need %d bytes with the pools for clients, but the heap has %d; lower them, or raise -Xmx in TILLER_JAVA_OPTS"
              .formatted(QUEUE_MEMORY, MAX_BUFFERS, sumHeapBudgets(), heapBytes));
    }
  }

  private long sumHeapBudgets() {
    return HeapBudgets.sumMaxima(
        getValue(QUEUE_MEMORY), getValue(MAX_BUFFERS), ClientLimits.forThisProcess());
  }

  private long getValue(String name) {
    return ((Number) Objects.requireNonNull(values.get(name), name)).longValue();
  }
}
