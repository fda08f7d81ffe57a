package dev.tiller.gateway.http;

import dev.tiller.protocol.wire.Failure;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the gateway's own broker whether it accepts a token. Must be thread-safe. */
public interface TokenVerifier {
  /** Returns the refusal, if any. The future of a token that the broker knows is complete. */
  CompletableFuture<Optional<Failure>> checkToken(String token);
}
