package dev.tiller.controller.agent;

import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.GetIncarnation;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.protocol.wire.FailureCode;
import java.util.List;

/**
 * Checks that the advertised address reaches this process. A second process with a running broker's
 * address would get its ID. Owned by the agent's loop.
 */
final class AddressCheck {
  private static final int ATTEMPTS_PER_PEER = 2;

  private final AgentContext context;
  private final long incarnation;
  private boolean reachable;
  private long firstRefusalMs = Long.MAX_VALUE;
  private long unreachedMs;
  private int attemptsSinceRefusal;

  AddressCheck(AgentContext context) {
    this.context = context;
    incarnation = context.environment().random().nextLong();
  }

  /** Returns the random number that identifies this process. */
  long getIncarnation() {
    return incarnation;
  }

  /** Returns whether this process has been reached, and its peers do not keep failing to. */
  boolean isReachable() {
    return reachable && unreachedMs == 0;
  }

  /** Returns for how long beyond the broker timeout its peers have failed to reach this process. */
  long getUnreachedMs() {
    return unreachedMs;
  }

  /**
   * Asks the address until a process answers, and halts the broker if that is another one. {@code
   * afterFirstAttempt} also runs without an answer, because the host name may not resolve yet.
   */
  void checkAddress(Runnable afterFirstAttempt) {
    checkFromSelf(
        () -> {
          checkFromPeer(0);
          afterFirstAttempt.run();
        });
  }

  private void checkFromSelf(Runnable afterAttempt) {
    checkIncarnation(
        context.configuration().address(),
        afterAttempt,
        () -> {
          scheduleRetry(() -> checkFromSelf(() -> {}));
          afterAttempt.run();
        });
  }

  /** A cloned machine resolves its host name to itself, so a peer must ask the address too. */
  private void checkFromPeer(int attemptIndex) {
    List<String> peerAddresses =
        context.metadata().getBrokers().stream()
            .map(BrokerRecord::getAddress)
            .filter(address -> !address.equals(context.configuration().address()))
            .toList();
    Runnable retry = () -> scheduleRetry(() -> checkFromPeer(attemptIndex + 1));
    if (attemptsSinceRefusal++ >= ATTEMPTS_PER_PEER * peerAddresses.size()) {
      // No peer that refused the address still answers.
      firstRefusalMs = Long.MAX_VALUE;
      unreachedMs = 0;
    }
    if (peerAddresses.isEmpty()) {
      retry.run();
      return;
    }
    // The offset keeps all brokers from asking the same peer. Each is asked twice, because the
    // first request may only make it reconnect.
    int peerIndex =
        Math.floorMod(incarnation + attemptIndex / ATTEMPTS_PER_PEER, peerAddresses.size());
    checkIncarnation(peerAddresses.get(peerIndex), () -> {}, retry);
  }

  private void checkIncarnation(String receiverAddress, Runnable onConfirmed, Runnable onFailure) {
    String address = context.configuration().address();
    GetIncarnation.Builder request =
        GetIncarnation.newBuilder()
            .setAddress(address)
            .setForward(!receiverAddress.equals(address));
    context
        .client()
        .getAgent(receiverAddress)
        .sendRequest(
            InternalRequest.newBuilder().setGetIncarnation(request),
            response -> {
              if (response.getIncarnation() != incarnation) {
                throw new IllegalStateException(
                    "another broker process answers at the advertised address "
                        + address
                        + "; stop it, or give this broker an address of its own");
              }
              reachable = true;
              unreachedMs = 0;
              onConfirmed.run();
            },
            failure -> {
              // Any other code means that the receiver did not try the address.
              if (request.getForward() && failure.getCode() == FailureCode.CONFLICT) {
                recordRefusal();
              }
              onFailure.run();
            });
  }

  /** After a restart, a peer refuses the address until it has reconnected. */
  private void recordRefusal() {
    long nowMs = context.getLoop().getMonotonicMs();
    attemptsSinceRefusal = 0;
    firstRefusalMs = Math.min(firstRefusalMs, nowMs);
    unreachedMs = Math.max(0, nowMs - firstRefusalMs - context.getSettings().brokerTimeoutMs());
  }

  private void scheduleRetry(Runnable retry) {
    context.getLoop().schedule(context.getSettings().heartbeatIntervalMs(), retry);
  }
}
