package dev.tiller.protocol.routing;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a connection for one broker has reached another, as after the reuse of an IP
 * address. An address that no broker advertises, such as a load balancer's, may reach any broker.
 * Owned by the connection's loop.
 */
final class IdentityCheck {
  private final String expectedAddress;
  private final Predicate<String> isAdvertised;
  private @Nullable String otherAddress;

  IdentityCheck(String expectedAddress, Predicate<String> isAdvertised) {
    this.expectedAddress = expectedAddress;
    this.isAdvertised = isAdvertised;
  }

  /** Records the address that the broker has named in the handshake, which may be empty. */
  void recordAdvertisedAddress(String address) {
    otherAddress = address.isEmpty() || address.equals(expectedAddress) ? null : address;
  }

  /** Returns why the connection must carry no request, or null. */
  @Nullable Failure findMismatch() {
    return otherAddress == null || !isAdvertised.test(expectedAddress)
        ? null
        : Failures.create(
            FailureCode.UNAVAILABLE,
            "connection to %s: it reached the broker that advertises %s"
                .formatted(expectedAddress, otherAddress));
  }
}
