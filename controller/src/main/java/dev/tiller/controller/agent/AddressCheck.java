package dev.tiller.controller.agent;

import dev.tiller.controller.wire.GetIncarnation;
import dev.tiller.controller.wire.InternalRequest;

/**
 * Checks that the advertised address reaches this process. A second process with a running broker's
 * address would get its ID. Owned by the agent's loop.
 */
final class AddressCheck {
  private final AgentContext context;
  private final long incarnation;
  private boolean confirmed;

  AddressCheck(AgentContext context) {
    this.context = context;
    incarnation = context.environment().random().nextLong();
  }

  /** Returns the random number that identifies this process. */
  long getIncarnation() {
    return incarnation;
  }

  boolean isConfirmed() {
    return confirmed;
  }

  /**
   * Asks the address until a process answers, and halts the broker if that is another one. {@code
   * afterFirstAttempt} also runs without an answer, because the host name may not resolve yet.
   */
  void checkAddress(Runnable afterFirstAttempt) {
    String address = context.configuration().address();
    context
        .client()
        .getAgent(address)
        .sendRequest(
            InternalRequest.newBuilder().setGetIncarnation(GetIncarnation.getDefaultInstance()),
            response -> {
              if (response.getIncarnation() != incarnation) {
                throw new IllegalStateException(
                    "another broker process answers at the advertised address "
                        + address
                        + "; stop it, or give this broker an address of its own");
              }
              confirmed = true;
              afterFirstAttempt.run();
            },
            failure -> {
              context
                  .getLoop()
                  .schedule(
                      context.getSettings().heartbeatIntervalMs(), () -> checkAddress(() -> {}));
              afterFirstAttempt.run();
            });
  }
}
