package dev.tiller.cli.common;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tiller.settings.Quantities;
import java.util.function.LongFunction;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a number of bytes, or a size with a unit. */
public final class ByteCount implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    return parseSize(text, Ints::checkedCast);
  }

  /** The same for sizes above 2 GiB. */
  public static final class LongByteCount implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseSize(text, Long::valueOf);
    }
  }

  private static <T> T parseSize(String text, LongFunction<T> converter) {
    Long byteCount = Longs.tryParse(text);
    try {
      return converter.apply(byteCount != null ? byteCount : Quantities.parseSizeBytes(text));
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }
}
