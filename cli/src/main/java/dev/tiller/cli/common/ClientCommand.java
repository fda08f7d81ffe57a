package dev.tiller.cli.common;

import dev.tiller.client.TillerClient;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that runs against a cluster, and prints results to standard output as text or JSON. */
@Command(footerHeading = "%nExamples:%n", sortOptions = false, abbreviateSynopsis = true)
public abstract class ClientCommand implements Callable<Integer> {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  @ArgGroup(validate = false, heading = "%nConnection:%n")
  private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print each result as one line of JSON.")
  private boolean json;

  @Spec private @Nullable CommandSpec spec;
  private long lastProgressNanos;

  /** Does the command's work. It reports a failure by throwing. */
  protected abstract void runCommand(TillerClient client) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    // The JVM replaces bytes that the locale cannot decode, which would silently change a key.
    if (getCommandLine().getParseResult().originalArgs().stream()
        .anyMatch(argument -> argument.contains("\uFFFD"))) {
      throw new IllegalArgumentException(
          "an argument is not valid in the locale's encoding; set LC_ALL=C.UTF-8 and pass UTF-8");
    }
    lastProgressNanos = System.nanoTime();
    TillerClient client = connection.createClient();
    try {
      runCommand(client);
      return CommandLine.ExitCode.OK;
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    } finally {
      client.close(CLOSE_TIMEOUT);
    }
  }

  /** Returns the timeout of each request and send. */
  protected final Duration getTimeout() {
    return connection.getTimeout();
  }

  protected final boolean isJson() {
    return json;
  }

  /** Prints {@code value} with {@code --json}, and otherwise {@code text}. */
  protected final void printResult(Object value, String text) {
    if (json) {
      printJson(value);
    } else {
      printLine(text);
    }
  }

  /** Prints {@code value} with {@code --json}, and otherwise {@code table}. */
  protected final void printResult(Object value, Table table) {
    if (json) {
      printJson(value);
    } else {
      printTable(table);
    }
  }

  protected final void printJson(Object value) {
    getCommandLine().getOut().println(JsonOutput.formatLine(value));
  }

  /** Throws if standard output has failed, such as on a full disk or a closed pipe. */
  protected final void checkOutput(String consequence) throws IOException {
    if (getCommandLine().getOut().checkError()) {
      throw new IOException("writing to standard output failed; " + consequence);
    }
  }

  protected final void printLine(String text) {
    getCommandLine().getOut().println(TerminalText.escapeText(text));
  }

  protected final void printTable(Table table) {
    table.printTo(getCommandLine().getOut());
  }

  /** Prints to standard error. */
  protected final void printNotice(String text) {
    getCommandLine().getErr().println(TerminalText.escapeText(text));
  }

  /** Prints to standard error, at most once a second and not during the first second. */
  protected final void reportProgress(Supplier<String> text) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = nowNanos;
      printNotice(text.get());
    }
  }

  /** Creates the failure for an invalid combination of arguments. */
  protected final ParameterException createUsageError(String message) {
    return new ParameterException(getCommandLine(), message);
  }

  private CommandLine getCommandLine() {
    return Objects.requireNonNull(spec).commandLine();
  }
}
