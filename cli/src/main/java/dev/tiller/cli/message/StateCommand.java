package dev.tiller.cli.message;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Table;
import dev.tiller.cli.common.TerminalText;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.StoredState;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller state} commands. */
@Command(
    name = "state",
    description = "Read the state of keys.",
    subcommands = {
      StateCommand.GetCommand.class,
      StateCommand.ListCommand.class,
      StateCommand.ExportCommand.class
    })
public final class StateCommand {
  private StateCommand() {}

  @Command(
      name = "get",
      description = "Print a key's state. The read is linearizable.",
      footer = {
        "  tiller state get dispatch container-17",
        "  tiller state get dispatch container-17 --raw > state.bin"
      })
  static final class GetCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "QUEUE", description = "The queue of the key.")
    private String queue = "";

    @Parameters(index = "1", paramLabel = "KEY", description = "The ordering key.")
    private String key = "";

    @Option(names = "--raw", description = "Write the exact bytes, without escaping or a line end.")
    private boolean raw;

    @Override
    protected void runCommand(TillerClient client) {
      byte[] state = client.getLowLevelClient().readState(queue, key).join().orElse(null);
      if (isJson()) {
        printJson(JsonOutput.putBytes(JsonOutput.createObject(), "state", state));
      } else if (state == null) {
        printNotice("Key " + key + " has no state.");
      } else if (raw) {
        System.out.writeBytes(state);
        System.out.flush();
      } else {
        printLine(TerminalText.describeBytes(state));
      }
    }
  }

  private abstract static class PagedCommand extends ClientCommand {
    @Parameters(paramLabel = "QUEUE", description = "The name of the queue.")
    private String queue = "";

    @Option(
        names = "--after",
        paramLabel = "CURSOR",
        description = "Continue at the cursor that an earlier command printed.")
    @Nullable String cursor;

    final Page<StoredState> readPage(TillerClient client, int maxCount) {
      return client.getAdminClient().getMessageAdmin().listStates(queue, cursor, maxCount).join();
    }
  }

  @Command(
      name = "list",
      aliases = "ls",
      description = "List one page of keys with their states.",
      footer = "  tiller state list dispatch --limit 20")
  static final class ListCommand extends PagedCommand {
    @Option(names = "--limit", paramLabel = "COUNT", description = "The most keys. Default: 100.")
    private int limit = 100;

    @Override
    protected void runCommand(TillerClient client) {
      Page<StoredState> page = readPage(client, limit);
      Table table = new Table().addRow("KEY", "STATE");
      page.items()
          .forEach(
              entry ->
                  table.addRow(
                      TerminalText.escapeKey(entry.key()),
                      TerminalText.describeBytes(entry.state())));
      printResult(
          JsonOutput.createObject()
              .putPOJO("states", page.items().stream().map(JsonOutput::toJson).toList())
              .put("next_after", page.nextCursor()),
          table);
      if (page.nextCursor() != null && !isJson()) {
        printNotice("Continue with --after " + page.nextCursor());
      }
    }
  }

  @Command(
      name = "export",
      description = "Write every key and state as a line of JSON. The export is not a snapshot.",
      footer = "  tiller state export dispatch > dispatch.jsonl")
  static final class ExportCommand extends PagedCommand {
    private long exportedCount;

    @Override
    protected void runCommand(TillerClient client) throws IOException {
      try {
        do {
          Page<StoredState> page = readPage(client, MessageAdmin.MAX_RESULT_COUNT);
          page.items().forEach(entry -> printJson(JsonOutput.toJson(entry)));
          checkOutput("the export is incomplete");
          cursor = page.nextCursor();
          exportedCount += page.items().size();
          reportProgress(() -> "States exported so far: " + exportedCount);
        } while (cursor != null);
      } finally {
        if (cursor != null) {
          printNotice("The export is incomplete. Continue it with --after " + cursor);
        }
      }
      printNotice("States exported: " + exportedCount);
    }
  }
}
