package dev.tiller.cli.cluster;

import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.transport.Addresses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller broker vouch} command. */
@Command(
    name = "vouch",
    description = {
      "Assert that a restarted broker's disk has lost nothing, so that its waiting shards can resume.",
      "Use it only if the brokers that a shard waits for are gone permanently. Vouching for a disk that was restored from a backup or snapshot can lose saved messages."
    },
    footer = {"  tiller broker vouch 2", "  tiller broker vouch broker-2:7400 --shard 0 --shard 5"})
public final class VouchCommand extends DestructiveCommand {
  @Parameters(paramLabel = "BROKER", description = "The broker's ID or address.")
  private String broker = "";

  @Option(
      names = "--shard",
      paramLabel = "ID",
      split = ",",
      description = "Vouch only for this shard. Repeatable. Default: all.")
  private List<Integer> shardIds = new ArrayList<>();

  @Override
  protected void runCommand(TillerClient client) {
    AdminClient admin = client.getAdminClient();
    BrokerDescription description = admin.describeBroker(resolveAddress(admin)).join();
    List<Integer> unverifiedIds =
        description.replicas().stream()
            .filter(replica -> !replica.verified())
            .map(BrokerDescription.Replica::shardId)
            .filter(shardId -> shardIds.isEmpty() || shardIds.contains(shardId))
            .toList();
    if (unverifiedIds.isEmpty()) {
      printResult(
          Map.of("shard_ids", unverifiedIds),
          "No such replica is unverified; nothing was changed.");
      return;
    }
    requireConfirmation(
        "If the disk of broker %d has lost writes, shards %s can lose saved messages."
            .formatted(description.brokerId(), unverifiedIds));
    List<Integer> vouchedIds = admin.vouchForDisk(description, unverifiedIds).join();
    printResult(Map.of("shard_ids", vouchedIds), "Vouched for shards " + vouchedIds + ".");
  }

  private String resolveAddress(AdminClient admin) {
    if (!broker.matches("[0-9]{1,9}")) {
      Addresses.parse(broker);
      return broker;
    }
    Map<Integer, String> addresses = admin.getBrokerAddresses().join();
    String address = addresses.get(Integer.parseInt(broker));
    if (address == null) {
      throw new TillerException(
          ErrorCode.NOT_FOUND, "broker " + broker + " is not among " + addresses.keySet());
    }
    return address;
  }
}
