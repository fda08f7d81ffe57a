package dev.tiller.cli.common;

import com.google.common.primitives.Doubles;
import picocli.CommandLine.ITypeConverter;

/** Parses a number of milliseconds, or a duration with units. */
public final class Milliseconds implements ITypeConverter<Double> {
  @Override
  public Double convert(String text) {
    Double milliseconds = Doubles.tryParse(text);
    return milliseconds != null ? milliseconds : (double) new Durations().convert(text).toMillis();
  }
}
