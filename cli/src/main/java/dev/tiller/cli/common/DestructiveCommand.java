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
}
