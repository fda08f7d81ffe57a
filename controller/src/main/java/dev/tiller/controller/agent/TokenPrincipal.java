package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.wire.TokenGrant;
import dev.tiller.shard.Principal;

/** The holder of a token. Each check reads the cache, so revocation affects open connections. */
final class TokenPrincipal implements Principal {
  private final ClusterMetadata metadata;
  private final TokenRecord token;

  TokenPrincipal(ClusterMetadata metadata, TokenRecord token) {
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
    return metadata.findToken(token.getSecretHash()) == null;
  }

  private static boolean includesRight(TokenGrant grant, Right right) {
    return grant.getAdmin()
        || (right == Right.SEND && grant.getSend())
        || (right == Right.CONSUME && grant.getConsume());
  }
}
