package dev.tiller.broker.security;

import dev.tiller.shard.Principal;

/** The principals with every right. Their names are not valid token names. */
public enum BuiltInPrincipal implements Principal {
  /** A broker of this cluster. */
  BROKER,
  /** The holder of the root token. */
  ROOT,
  /** Any client of a cluster without security. It shares the root token's name. */
  UNAUTHENTICATED_CLIENT;

  @Override
  public String getName() {
    return isBroker() ? "@broker" : "@root";
  }

  /** Without security, no client could authenticate as the owner of a restored producer name. */
  @Override
  public boolean canUseSessionsOf(String ownerName) {
    return this == UNAUTHENTICATED_CLIENT || Principal.super.canUseSessionsOf(ownerName);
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
