package dev.tiller.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Durations;
import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TimerChange;
import dev.tiller.settings.Quantities;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller lease} commands. */
@Command(
    name = "lease",
    description = "Commit, renew or nack a message from 'tiller receive'.",
    subcommands = {
      LeaseCommand.CommitCommand.class,
      LeaseCommand.RenewCommand.class,
      LeaseCommand.NackCommand.class
    })
public final class LeaseCommand {
  private LeaseCommand() {}

  private abstract static class SingleLeaseCommand extends ClientCommand {
    @Parameters(paramLabel = "LEASE", description = "The lease that 'tiller receive' printed.")
    String lease = "";
  }

  @Command(
      name = "commit",
      description = "Acknowledge a message, change its key's state and send outputs, in one step.",
      footer = {
        "  tiller lease commit $LEASE --state booked \\",
        "    --output '{\"queue\":\"billing\",\"key\":\"customer-7\",\"body\":\"invoice\"}'"
      })
  static final class CommitCommand extends SingleLeaseCommand {
    @Option(
        names = "--state",
        paramLabel = "TEXT",
        description = "The key's new state. Default: unchanged.")
    private @Nullable String state;

    @Option(names = "--delete-state", description = "Delete the key's state.")
    private boolean deleteState;

    @Option(
        names = "--chained-state",
        description =
            "The new state includes the changes of the key's earlier messages in the same receive.")
    private boolean chainedState;

    @Option(
        names = "--output",
        paramLabel = "JSON",
        description = "A message in the format of 'tiller send --jsonl'. Repeatable.")
    private List<String> outputLines = new ArrayList<>();

    @Option(
        names = "--set-timer",
        paramLabel = "NAME=DELAY[:BODY]",
        description = "Set or replace a timer of the key, as in deadline=2h:escalate. Repeatable.")
    private List<String> timerSettings = new ArrayList<>();

    @Option(
        names = "--cancel-timer",
        paramLabel = "NAME",
        description = "Cancel a timer of the key. Repeatable.")
    private List<String> cancelledTimers = new ArrayList<>();

    @Override
    protected void runCommand(TillerClient client) throws IOException {
      StateChange change = chainedState ? getStateChange().asChained() : getStateChange();
      CommitReceipt receipt =
          client.getLowLevelClient().commit(lease, 1, change, parseOutputs(), parseTimers()).join();
      printResult(
          receipt, receipt.duplicate() ? "Committed before; nothing was changed." : "Committed.");
    }

    private StateChange getStateChange() {
      if (state == null) {
        return deleteState ? StateChange.DELETE : StateChange.KEEP;
      }
      if (deleteState) {
        throw createUsageError("--state and --delete-state are mutually exclusive");
      }
      return StateChange.set(state.getBytes(UTF_8));
    }

    private List<TimerChange> parseTimers() {
      List<TimerChange> timers =
          Stream.concat(
                  timerSettings.stream().map(this::parseTimer),
                  cancelledTimers.stream().map(TimerChange::cancel))
              .toList();
      if (timers.stream().map(TimerChange::name).distinct().count() < timers.size()) {
        throw createUsageError("A name occurs twice in --set-timer and --cancel-timer");
      }
      return timers;
    }

    private TimerChange parseTimer(String setting) {
      String[] nameAndRest = setting.split("=", 2);
      if (nameAndRest.length < 2) {
        throw createUsageError("--set-timer must have the form NAME=DELAY[:BODY]");
      }
      String[] delayAndBody = nameAndRest[1].split(":", 2);
      return TimerChange.set(
          nameAndRest[0],
          Duration.ofMillis(Quantities.parseDurationMs(delayAndBody[0])),
          (delayAndBody.length < 2 ? "" : delayAndBody[1]).getBytes(UTF_8));
    }

    private List<Message> parseOutputs() throws IOException {
      if (outputLines.stream().anyMatch(String::isBlank)) {
        throw createUsageError("--output is empty but must be a message in JSON");
      }
      InputStream input = new ByteArrayInputStream(String.join("\n", outputLines).getBytes(UTF_8));
      List<Message> outputs = new ArrayList<>();
      try (MessageReader reader = new MessageReader(input, "--output", null)) {
        reader.readMessages(outputs::add);
      }
      return outputs;
    }
  }

  @Command(
      name = "renew",
      description = "Extend a lease.",
      footer = "  tiller lease renew $LEASE --lease 5m")
  static final class RenewCommand extends SingleLeaseCommand {
    @Option(
        names = "--lease",
        paramLabel = "DURATION",
        converter = Durations.class,
        description =
            "The time from now. Default: the queue's setting, or the lease's first duration if longer.")
    private Duration leaseDuration = Duration.ZERO;

    @Override
    protected void runCommand(TillerClient client) {
      Duration remaining = client.getLowLevelClient().renew(lease, leaseDuration).join();
      printResult(
          Map.of("remaining_ms", remaining.toMillis()),
          "The lease expires in " + Durations.formatRounded(remaining) + ".");
    }
  }

  @Command(
      name = "nack",
      description = "End a lease as a failed attempt, or defer its message.",
      footer = "  tiller lease nack $LEASE --delay 1m --error 'carrier is offline'")
  static final class NackCommand extends SingleLeaseCommand {
    @Option(
        names = "--delay",
        paramLabel = "DURATION",
        converter = Durations.class,
        description = "The time until the next delivery. Default: the queue's backoff.")
    private @Nullable Duration delay;

    @Option(names = "--error", paramLabel = "TEXT", description = "The cause, for operators.")
    private String error = "";

    @Option(names = "--dead-letter", description = "Move the message to the dead-letter queue now.")
    private boolean deadLetter;

    @Option(names = "--park", description = "Park the key now.")
    private boolean park;

    @Option(names = "--defer", description = "Count no attempt. It needs --delay.")
    private boolean defer;

    @Override
    protected void runCommand(TillerClient client) {
      if ((deadLetter && park) || (delay != null && (deadLetter || park))) {
        throw createUsageError("--delay, --dead-letter and --park are mutually exclusive");
      }
      if (defer) {
        if (delay == null) {
          throw createUsageError("--defer needs --delay");
        }
        client.getLowLevelClient().defer(lease, delay).join();
      } else if (deadLetter) {
        client.getLowLevelClient().deadLetter(lease, error).join();
      } else if (park) {
        client.getLowLevelClient().park(lease, error).join();
      } else {
        client.getLowLevelClient().nack(lease, delay, error).join();
      }
      printResult(Map.of(), defer ? "Deferred." : "Nacked.");
    }
  }
}
