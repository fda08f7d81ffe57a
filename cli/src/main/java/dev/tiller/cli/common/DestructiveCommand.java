package dev.tiller.cli.common;

import java.io.Console;
import picocli.CommandLine.Option;

/** A command that asks before it does something irreversible. */
public abstract class DestructiveCommand extends ClientCommand {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask for confirmation.")
  private boolean confirmed;

  /** Returns if the user accepts {@code consequence}, which is a sentence, and otherwise throws. */
  @SuppressWarnings(
      "SystemConsoleNull") // A console without a terminal reads the answer from a pipe.
  protected final void requireConfirmation(String consequence) {
    if (confirmed) {
      return;
    }
    Console console = System.console();
    if (console == null) {
      throw new IllegalStateException(consequence + " Pass --yes to confirm without a terminal.");
    }
    String answer = console.readLine("%s Continue? [y/N] ", TerminalText.escapeText(consequence));
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      throw new IllegalStateException("cancelled; nothing was changed");
    }
  }

  /** Asks only on a terminal, for a command that scripts run without {@code --yes}. */
  protected final void requireConfirmationOnTerminal(String consequence) {
    if (hasTerminal()) {
      requireConfirmation(consequence);
    }
  }

  /** Java 22 to 24 have a console without a terminal too, and the method that tells them apart. */
  @SuppressWarnings("SystemConsoleNull")
  private static boolean hasTerminal() {
    Console console = System.console();
    try {
      return console != null && (boolean) Console.class.getMethod("isTerminal").invoke(console);
    } catch (ReflectiveOperationException beforeJava22) {
      return true;
    }
  }
}
