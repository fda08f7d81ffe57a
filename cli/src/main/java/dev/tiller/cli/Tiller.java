package dev.tiller.cli;

import dev.tiller.cli.backup.BackupCommand;
import dev.tiller.cli.broker.BrokerCommand;
import dev.tiller.cli.broker.EnvironmentVariables;
import dev.tiller.cli.cluster.ClusterCommand;
import dev.tiller.cli.common.TerminalText;
import dev.tiller.cli.demo.DemoCommand;
import dev.tiller.cli.dev.DevCommand;
import dev.tiller.cli.message.LeaseCommand;
import dev.tiller.cli.message.ReceiveCommand;
import dev.tiller.cli.message.SendCommand;
import dev.tiller.cli.message.StateCommand;
import dev.tiller.cli.producer.ProducerCommand;
import dev.tiller.cli.queue.QueueCommand;
import dev.tiller.cli.quota.QuotaCommand;
import dev.tiller.cli.security.SecurityCommand;
import dev.tiller.cli.token.TokenCommand;
import dev.tiller.cli.topic.TopicCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code tiller} command. */
@Command(
    name = "tiller",
    description = "A replicated work queue in which every message takes effect exactly once.",
    mixinStandardHelpOptions = true,
    versionProvider = Tiller.VersionProvider.class,
    scope = ScopeType.INHERIT,
    usageHelpAutoWidth = true,
    subcommands = {CommandLine.HelpCommand.class, AutoComplete.GenerateCompletion.class})
public final class Tiller {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          BrokerCommand.class,
          SecurityCommand.class,
          DemoCommand.class,
          DevCommand.class,
          QueueCommand.class,
          TopicCommand.class,
          QuotaCommand.class,
          SendCommand.class,
          ReceiveCommand.class,
          LeaseCommand.class,
          StateCommand.class,
          ProducerCommand.class,
          ClusterCommand.class,
          BackupCommand.class,
          TokenCommand.class);

  private static final String DNS_CACHE_TTL_S = "1";

  private Tiller() {}

  /** Runs a command and exits with 0 on success, 1 on failure and 2 on invalid usage. */
  public static void main(String[] arguments) {
    // The JDK's 30 s and 10 s would delay a broker that returns with a new IP address.
    Security.setProperty("networkaddress.cache.ttl", DNS_CACHE_TTL_S);
    Security.setProperty("networkaddress.cache.negative.ttl", DNS_CACHE_TTL_S);
    for (String variable : EnvironmentVariables.findUnknownVariables(System.getenv().keySet())) {
      System.err.println(
          "warning: ignoring the unknown environment variable "
              + TerminalText.escapeText(variable));
    }
    System.exit(createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments));
  }

  /**
   * Creates the parser. A failed command prints its message, with a trace if TILLER_DEBUG is set.
   */
  public static CommandLine createCommandLine() {
    return createCommandLine(listCommands());
  }

  /**
   * Creates a parser of only the command {@code commandName}, or of all if none has that name.
   * Building the parsers of all commands would take a large part of a short command's time.
   */
  static CommandLine createCommandLine(String commandName) {
    List<Class<?>> commands = listCommands();
    List<Class<?>> named =
        commands.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(commandName))
            .toList();
    return createCommandLine(named.isEmpty() ? commands : named);
  }

  private static List<Class<?>> listCommands() {
    List<Class<?>> commands = new ArrayList<>(SUBCOMMANDS);
    ServiceLoader.load(CommandProvider.class)
        .forEach(provider -> commands.addAll(provider.listCommands()));
    return commands;
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new Tiller());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        // The encoding of a terminal's locale would print the text that it lacks as "?".
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
        .setExecutionStrategy(Tiller::executeCommand)
        .setExecutionExceptionHandler(
            (exception, command, parseResult) -> reportFailure(exception, command.getErr()));
  }

  private static int executeCommand(ParseResult root) {
    for (ParseResult command = root; command != null; command = command.subcommand()) {
      checkHelpIsAlone(command);
    }
    int exitCode = new CommandLine.RunLast().execute(root);
    CommandLine commandLine = root.commandSpec().commandLine();
    if (exitCode == CommandLine.ExitCode.OK && commandLine.getOut().checkError()) {
      throw new CommandLine.ExecutionException(
          commandLine, "the command has run, but writing its result to standard output failed");
    }
    return exitCode;
  }

  /** A body or key such as {@code -high} is parsed as {@code -h}, and must not count as sent. */
  private static void checkHelpIsAlone(ParseResult command) {
    if ((command.isUsageHelpRequested() || command.isVersionHelpRequested())
        && command.matchedArgs().size() + command.unmatched().size() > 1) {
      throw new CommandLine.ParameterException(
          command.commandSpec().commandLine(),
          "Nothing was done: -h and -V take no other arguments. Put a value that starts with - after --");
    }
  }

  static String describeFailure(Exception exception) {
    // The message of such an exception is only a path.
    return exception instanceof FileSystemException failure && failure.getReason() == null
        ? failure.getMessage() + ": " + failure.getClass().getSimpleName()
        : Objects.requireNonNullElse(exception.getMessage(), exception.toString());
  }

  private static int reportFailure(Exception exception, PrintWriter error) {
    ("error: " + describeFailure(exception))
        .lines()
        .map(TerminalText::escapeText)
        .forEach(error::println);
    if (System.getenv("TILLER_DEBUG") != null) {
      exception.printStackTrace(error);
    }
    error.flush();
    return CommandLine.ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"tiller " + Tiller.class.getPackage().getImplementationVersion()};
    }
  }
}
