package dev.tiller.broker.security;

import dev.tiller.shard.Principal;

/** The principals with every right. Their names are not valid token names. */
public enum BuiltInPrincipal implements Principal {
  /** A broker of this cluster. */
  BROKER,
  /** The holder of the root token, or any client of a cluster without security. */
  ROOT;

  @Override
  public String getName() {
    return isBroker() ? "@broker" : "@root";
  }

  @Override
  public boolean isBroker() {
    return this == BROKER;
  }

  @Override
  public boolean hasRight(Right right, String queueName) {
    return true;
  }
}
