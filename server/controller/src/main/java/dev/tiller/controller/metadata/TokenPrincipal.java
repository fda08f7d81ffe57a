package dev.tiller.controller.metadata;

import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.wire.TokenGrant;
import dev.tiller.shard.Principal;

/** The holder of a token. Each check reads the cache, so revocation affects open connections. */
public final class TokenPrincipal implements Principal {
  private final ClusterMetadata metadata;
  private final TokenRecord token;

  public TokenPrincipal(ClusterMetadata metadata, TokenRecord token) {
    this.metadata = metadata;
    this.token = token;
  }

  @Override
  public String getName() {
    return token.getEntry().getName();
  }

  @Override
  public boolean isBroker() {
    return false;
  }

  @Override
  public boolean hasRight(Right right, String queueName) {
    for (TokenGrant grant : token.getEntry().getGrantsList()) {
      if (includesRight(grant, right) && queueName.startsWith(grant.getQueuePrefix())) {
        return !isRevoked();
      }
    }
    return false;
  }

  @Override
  public boolean hasRightOnAnyQueue(Right right) {
    return !isRevoked()
        && token.getEntry().getGrantsList().stream().anyMatch(grant -> includesRight(grant, right));
  }

  @Override
  public boolean isRevoked() {
    return isRevokedIn(metadata);
  }

  /** Checks a copy of the metadata that is at least as new as the cache. */
  public boolean isRevokedIn(ClusterMetadata copy) {
    return copy.findToken(token.getSecretHash()) == null;
  }

  private static boolean includesRight(TokenGrant grant, Right right) {
    return grant.getAdmin()
        || (right == Right.READ && grant.getRead())
        || (right == Right.SEND && grant.getSend())
        || (right == Right.CONSUME && grant.getConsume());
  }
}
