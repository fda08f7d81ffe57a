package dev.tiller.simulator.workload;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Revokes a token, or its old secret after a rotation, during the faults, and presents it to every
 * broker. A broker that is cut off from the controller may learn of the revocation late, but none
 * may forget it.
 */
final class RevocationActor {
  private static final String TOKEN_NAME = "revoked";
  private static final int MAX_REVOCATION_DELAY_MS = 5000;
  private static final int MAX_PROBE_GAP_MS = 600;

  private final SimulatedCluster cluster;
  private final Traffic traffic;
  private final Scheduler scheduler;
  private final AdminClient tokenHolder;
  private final Set<SimulatedBroker> refusingBrokers = new HashSet<>();
  private boolean revocationStarted;
  private boolean revocationConfirmed;

  /** Creates the token. */
  RevocationActor(SimulatedCluster cluster, Traffic traffic) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.scheduler = cluster.getScheduler();
    List<TokenGrant> grants = List.of(new TokenGrant("", false, true, false));
    String secret = cluster.awaitResult(cluster.getAdmin().createToken(TOKEN_NAME, grants));
    tokenHolder =
        cluster.createTokenClient(cluster.createClientThread("operator"), secret).getAdminClient();
  }

  void startSteps() {
    scheduler.scheduleAfterMs(
        scheduler.getRandom().nextInt(MAX_REVOCATION_DELAY_MS), this::revokeToken);
    for (SimulatedBroker broker : cluster.listBrokers()) {
      traffic.repeatStep("present-token", MAX_PROBE_GAP_MS, () -> presentToken(broker));
    }
  }

  /** Checks that every broker refuses the token, once all of them reach the controller. */
  void checkHealthyCluster() {
    if (revocationConfirmed) {
      refusingBrokers.addAll(cluster.listBrokers());
      for (SimulatedBroker broker : cluster.listBrokers()) {
        cluster.awaitResult(presentToken(broker).handle((metrics, failure) -> 0));
      }
    }
  }

  private void revokeToken() {
    CompletableFuture<?> revocation =
        scheduler.drawChance(0.5)
            ? startRevocation(cluster.getAdmin()::revokeToken)
            : cluster.getAdmin().rotateToken(TOKEN_NAME).thenCompose(this::finishRotation);
    traffic.countOutcome("revoke-token", revocation);
  }

  private CompletableFuture<?> startRevocation(Function<String, CompletableFuture<Void>> request) {
    revocationStarted = true;
    return request.apply(TOKEN_NAME).thenRun(() -> revocationConfirmed = true);
  }

  /** The old secret stays valid until it is revoked, and the new one throughout. */
  private CompletableFuture<?> finishRotation(String newSecret) {
    AdminClient newHolder =
        cluster
            .createTokenClient(cluster.createClientThread("operator"), newSecret)
            .getAdminClient();
    traffic.repeatStep("present-new-secret", MAX_PROBE_GAP_MS, () -> presentNewSecret(newHolder));
    CompletableFuture<Void> delay = new CompletableFuture<>();
    scheduler.scheduleAfterMs(2 * MAX_PROBE_GAP_MS, () -> delay.complete(null));
    return delay.thenCompose(elapsed -> startRevocation(cluster.getAdmin()::finishTokenRotation));
  }

  private CompletableFuture<?> presentNewSecret(AdminClient newHolder) {
    SimulatedBroker broker = scheduler.drawElement(cluster.listBrokers());
    CompletableFuture<?> outcome = newHolder.getBrokerMetrics(broker + ":1");
    traffic.observeOutcome(
        outcome,
        metrics -> {},
        failure -> {
          if (failure.getCode() == ErrorCode.UNAUTHENTICATED) {
            scheduler.reportViolation("P6: " + broker + " refused a token's new secret");
          }
        });
    return outcome;
  }

  private CompletableFuture<?> presentToken(SimulatedBroker broker) {
    boolean mustRefuse = revocationConfirmed && refusingBrokers.contains(broker);
    CompletableFuture<?> outcome = tokenHolder.getBrokerMetrics(broker + ":1");
    traffic.observeOutcome(
        outcome,
        metrics -> {
          if (mustRefuse) {
            scheduler.reportViolation("P6: " + broker + " accepted a revoked token");
          }
        },
        failure -> {
          if (failure.getCode() == ErrorCode.UNAUTHENTICATED) {
            refusingBrokers.add(broker);
            if (!revocationStarted) {
              scheduler.reportViolation("P6: " + broker + " refused a valid token");
            }
          }
        });
    return outcome;
  }
}
