package dev.tiller.cli.cluster;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller broker drain} command. */
@Command(
    name = "drain",
    description = "Move every replica off a broker, and wait until it has none.",
    footer = {
      "  tiller broker drain 4 && tiller broker remove 4",
      "  tiller broker drain 4 --cancel"
    })
public final class DrainBrokerCommand extends ClientCommand {
  private static final long POLL_INTERVAL_MS = 250;

  private record Result(int brokerId, String state) {}

  @Parameters(paramLabel = "BROKER", description = "A broker ID from 'tiller cluster status'.")
  private int brokerId;

  @Option(names = "--no-wait", description = "Return once the drain has started.")
  private boolean noWait;

  @Option(names = "--cancel", description = "Return the broker to service instead.")
  private boolean cancel;

  @Override
  protected void runCommand(TillerClient client) throws InterruptedException {
    AdminClient admin = client.getAdminClient();
    if (cancel) {
      admin.cancelDrain(brokerId).join();
      printState("active");
      return;
    }
    admin.drainBroker(brokerId).join();
    if (noWait) {
      printState("draining");
      return;
    }
    while (!isDrained(admin)) {
      Thread.sleep(POLL_INTERVAL_MS);
    }
    printState("drained");
  }

  private boolean isDrained(AdminClient admin) {
    for (ClusterStatus.Broker broker : admin.getClusterStatus(false).join().brokers()) {
      if (broker.brokerId() == brokerId) {
        String fault = broker.fault().isEmpty() ? "" : "; " + broker.fault();
        reportProgress(
            () -> "Replicas left on broker " + brokerId + ": " + broker.replicaCount() + fault);
        return broker.replicaCount() == 0;
      }
    }
    return true;
  }

  private void printState(String state) {
    printResult(new Result(brokerId, state), "Broker " + brokerId + " is " + state + ".");
  }
}
