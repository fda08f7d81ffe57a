package dev.tiller.cli.common;

import com.google.common.primitives.Ints;
import dev.tiller.protocol.Quantities;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a number of bytes, or a size with a unit. */
public final class ByteCount implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    Integer byteCount = Ints.tryParse(text);
    try {
      return byteCount != null ? byteCount : Ints.checkedCast(Quantities.parseSizeBytes(text));
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }
}
