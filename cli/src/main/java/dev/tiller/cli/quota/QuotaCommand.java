package dev.tiller.cli.quota;

import dev.tiller.cli.common.ByteCount;
import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.Table;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QuotaInfo;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.gateway.json.JsonOutput;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller quota} commands. */
@Command(
    name = "quota",
    description = "Limit the queues and topics whose names start with a prefix.",
    subcommands = {
      QuotaCommand.SetCommand.class,
      QuotaCommand.ListCommand.class,
      QuotaCommand.DeleteCommand.class
    })
public final class QuotaCommand {
  private QuotaCommand() {}

  private static Table formatQuotas(List<QuotaInfo> quotas) {
    Table table = new Table().addRow("PREFIX", "BYTES", "QUEUES", "SENDS/S");
    for (QuotaInfo quota : quotas) {
      table.addRow(
          quota.prefix(),
          formatUsage(quota.usedBytes(), quota.maxBytes()),
          formatUsage(quota.queueCount(), quota.maxQueues()),
          formatUsage(Math.round(quota.sendRate()), quota.maxSendRate()));
    }
    return table;
  }

  private static String formatUsage(long usage, long limit) {
    return limit == 0 ? Long.toString(usage) : usage + " of " + limit;
  }

  @Command(
      name = "set",
      description = "Create a quota, or change the given limits. 0 is unlimited.",
      footer =
          "  tiller quota set billing. --max-bytes 50GiB --max-queues 200 --max-sends-per-s 5000")
  static final class SetCommand extends ClientCommand {
    @Parameters(paramLabel = "PREFIX", description = "The start of the names.")
    private String prefix = "";

    @Option(
        names = "--max-bytes",
        paramLabel = "SIZE",
        converter = ByteCount.LongByteCount.class,
        description = "Messages, states, timers and idempotency records, in one replica.")
    private @Nullable Long maxBytes;

    @Option(names = "--max-queues", paramLabel = "COUNT", description = "Queues and topics.")
    private @Nullable Integer maxQueues;

    @Option(
        names = "--max-sends-per-s",
        paramLabel = "COUNT",
        description = "Messages from producers.")
    private @Nullable Integer maxSendRate;

    @Override
    protected void runCommand(TillerClient client) {
      QuotaLimits limits = new QuotaLimits(maxBytes, maxQueues, maxSendRate);
      QuotaInfo quota = client.getAdminClient().getQuotaAdmin().setQuota(prefix, limits).join();
      printResult(JsonOutput.toJson(quota), formatQuotas(List.of(quota)));
    }
  }

  @Command(
      name = "list",
      aliases = "ls",
      description = "List the quotas and their usage.",
      footer = "  tiller quota list")
  static final class ListCommand extends ClientCommand {
    @Override
    protected void runCommand(TillerClient client) {
      List<QuotaInfo> quotas = client.getAdminClient().getQuotaAdmin().listQuotas().join();
      printResult(
          Map.of("quotas", quotas.stream().map(JsonOutput::toJson).toList()), formatQuotas(quotas));
    }
  }

  @Command(
      name = "delete",
      description = "Remove a quota. Its queues stay.",
      footer = "  tiller quota delete billing.")
  static final class DeleteCommand extends ClientCommand {
    @Parameters(paramLabel = "PREFIX", description = "The prefix of the quota.")
    private String prefix = "";

    @Override
    protected void runCommand(TillerClient client) {
      client.getAdminClient().getQuotaAdmin().deleteQuota(prefix).join();
      printResult(Map.of("deleted", prefix), "Prefix " + prefix + " has no quota.");
    }
  }
}
