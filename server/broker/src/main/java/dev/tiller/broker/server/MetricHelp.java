package dev.tiller.broker.server;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Gives each meter without a description its help text from {@code metric-help.properties}. */
final class MetricHelp implements MeterFilter {
  private final Properties helpByName = new Properties();

  MetricHelp() {
    try (InputStream input = MetricHelp.class.getResourceAsStream("metric-help.properties")) {
      helpByName.load(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public Meter.Id map(Meter.Id id) {
    return id.getDescription() != null
        ? id
        : new Meter.Id(
            id.getName(),
            Tags.of(id.getTags()),
            id.getBaseUnit(),
            helpByName.getProperty(id.getName()),
            id.getType());
  }
}
