package dev.tiller.cli.backup;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupLocations;
import dev.tiller.client.internal.admin.BackupCalls;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that reads a location itself, and needs no cluster. */
@Command(footerHeading = "%nExamples:%n", sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public abstract class LocationCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "LOCATION",
      description = Locations.DESCRIPTION)
  private String locationText;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean json;

  /** Does the command's work. It reports a failure by throwing. */
  protected abstract void runCommand(BackupLocation location)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (BackupLocation location =
        BackupLocations.openLocation(
            BackupCalls.toStorage(Locations.parseLocation(locationText)))) {
      runCommand(location);
    }
    return ExitCode.OK;
  }

  /** Prints {@code value} with {@code --json}, and otherwise runs {@code textPrinter}. */
  protected final void printResult(Object value, Consumer<PrintWriter> textPrinter) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(JsonOutput.formatLine(value));
    } else {
      textPrinter.accept(out);
    }
  }

  /** Prints to standard error. */
  protected final void printNotice(String text) {
    spec.commandLine().getErr().println(text);
  }
}
