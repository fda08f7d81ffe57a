package dev.tiller.cli.message;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.TerminalText;
import dev.tiller.client.TillerClient;
import dev.tiller.gateway.json.JsonOutput;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller state} commands. */
@Command(
    name = "state",
    description = "Read the state of keys.",
    subcommands = StateCommand.GetCommand.class)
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
}
