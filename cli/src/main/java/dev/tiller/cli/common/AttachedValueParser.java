package dev.tiller.cli.common;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Accepts any text after {@code =}, as in {@code --key=-high}, which picocli would refuse as the
 * option {@code -h}. An option needs this class as both its preprocessor and its converter.
 */
public final class AttachedValueParser implements IParameterPreprocessor, ITypeConverter<String> {
  /** No argument of a process can contain this character. */
  private static final String ESCAPE_PREFIX = "\0";

  @Override
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
    if ("=".equals(info.get("separator"))
        && !arguments.isEmpty()
        && arguments.peek().startsWith("-")) {
      arguments.push(ESCAPE_PREFIX + arguments.pop());
    }
    return false;
  }

  @Override
  public String convert(String value) {
    return value.startsWith(ESCAPE_PREFIX) ? value.substring(ESCAPE_PREFIX.length()) : value;
  }
}
