package dev.tiller.cli.cluster;

import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.localcluster.Waiting;
import dev.tiller.transport.Addresses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller broker mark-verified} command. */
@Command(
    name = "mark-verified",
    aliases = "vouch",
    description = {
      "Assert that a restarted broker's disk has lost nothing, so that its waiting shards can resume.",
      "Use it only if the brokers that a shard waits for are gone permanently. Marking a disk that was restored from a backup or snapshot can lose saved messages.",
      "It fails if a shard still waits afterwards. A shard needs a majority of intact disks, so this command does not help when two of three are lost."
    },
    footer = {
      "  tiller broker mark-verified 2",
      "  tiller broker mark-verified broker-2:7400 --shard 0 --shard 5"
    })
public final class MarkVerifiedCommand extends DestructiveCommand {
  /** A broker that has just started needs an election timeout to learn which voters answer. */
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(2);

  @Parameters(paramLabel = "BROKER", description = "The broker's ID or address.")
  private String broker = "";

  @Option(
      names = "--shard",
      paramLabel = "ID",
      split = ",",
      description = "Mark only this shard's replica. Repeatable. Default: all.")
  private List<Integer> shardIds = new ArrayList<>();

  @Override
  protected void runCommand(TillerClient client) {
    AdminClient admin = client.getAdminClient();
    BrokerDescription description = describeRequestedBroker(admin);
    // A replica without a leader may have an earlier vouch that its peers do not accept.
    List<Integer> candidateIds =
        description.replicas().stream()
            .filter(replica -> !replica.verified() || replica.leaderId() == 0)
            .filter(this::isSelected)
            .map(BrokerDescription.Replica::shardId)
            .toList();
    List<Integer> vouchedIds = List.of();
    if (!candidateIds.isEmpty()) {
      requireConfirmation(
          "If the disk of broker %d has lost writes, shards %s can lose saved messages."
              .formatted(description.brokerId(), candidateIds));
      vouchedIds = admin.vouchForDisk(description, candidateIds).join();
    }
    // A vote request makes an emptied broker create a stateless replica, which has no membership.
    if (vouchedIds.isEmpty()
        && description.replicas().stream().allMatch(replica -> replica.replicaIds().isEmpty())) {
      throw new IllegalStateException("broker " + broker + " holds no replica to vouch for");
    }
    String outcome =
        vouchedIds.isEmpty()
            ? "No such replica is both unverified and intact; nothing was changed."
            : "Vouched for shards " + vouchedIds + ".";
    requireQuorums(admin, description.address(), outcome);
    printResult(Map.of("shard_ids", vouchedIds), outcome);
  }

  private void requireQuorums(AdminClient admin, String address, String outcome) {
    Waiting.waitUntil(() -> groupWaitingShards(admin, address).isEmpty(), CONTACT_TIMEOUT);
    Map<WaitReasons.Reason, List<Integer>> waitingShards = groupWaitingShards(admin, address);
    if (!waitingShards.isEmpty()) {
      StringBuilder message = new StringBuilder(outcome);
      waitingShards.forEach(
          (reason, ids) ->
              message.append(" Shards %s still wait: %s.".formatted(ids, reason.text())));
      if (!waitingShards.keySet().stream().allMatch(WaitReasons.Reason::isDemotion)) {
        message.append(
            " A shard needs a majority of verified replicas, and a replica that lost its data cannot be vouched for.");
      }
      throw new IllegalStateException(message.toString());
    }
  }

  /** Returns the IDs of the selected shards that have no quorum, by reason. */
  private Map<WaitReasons.Reason, List<Integer>> groupWaitingShards(
      AdminClient admin, String address) {
    List<BrokerDescription.Replica> replicas =
        admin.describeBroker(address).join().replicas().stream()
            .filter(replica -> isSelected(replica) && replica.leaderId() == 0)
            .toList();
    return replicas.isEmpty()
        ? Map.of()
        : WaitReasons.groupShardIds(replicas, describeReachableBrokers(admin));
  }

  private static List<BrokerDescription> describeReachableBrokers(AdminClient admin) {
    List<CompletableFuture<List<BrokerDescription>>> responses =
        admin.getBrokerAddresses().exceptionally(failure -> Map.of()).join().values().stream()
            .map(
                address ->
                    admin
                        .describeBroker(address)
                        .thenApply(description -> List.of(description))
                        .orTimeout(CONTACT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(failure -> List.of()))
            .toList();
    return responses.stream().flatMap(response -> response.join().stream()).toList();
  }

  private boolean isSelected(BrokerDescription.Replica replica) {
    return shardIds.isEmpty() || shardIds.contains(replica.shardId());
  }

  BrokerDescription describeRequestedBroker(AdminClient admin) {
    if (!broker.matches("[0-9]{1,9}")) {
      Addresses.parse(broker);
      return admin.describeBroker(broker).join();
    }
    Map<Integer, String> addresses = admin.getBrokerAddresses().join();
    String address = addresses.get(Integer.parseInt(broker));
    if (address == null) {
      throw new TillerException(
          ErrorCode.NOT_FOUND, "broker " + broker + " is not among " + addresses.keySet());
    }
    BrokerDescription description = admin.describeBroker(address).join();
    if (description.brokerId() != Integer.parseInt(broker)) {
      throw new IllegalStateException(
          "the address %s of broker %s leads to broker %d"
              .formatted(address, broker, description.brokerId()));
    }
    return description;
  }
}
