package dev.tiller.cli;

import java.util.List;

/** Adds commands from another archive. {@link java.util.ServiceLoader} finds implementations. */
public interface CommandProvider {
  /** Returns the classes of the commands. */
  List<Class<?>> listCommands();
}
