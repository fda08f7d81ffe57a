package dev.tiller.cli.common;

import com.google.common.primitives.Doubles;
import picocli.CommandLine.ITypeConverter;

/** Parses a number of seconds, or a duration with units. */
public final class Seconds implements ITypeConverter<Double> {
  @Override
  public Double convert(String text) {
    Double seconds = Doubles.tryParse(text);
    return seconds != null ? seconds : new Durations().convert(text).toMillis() / 1000.0;
  }
}
