package dev.tiller.shard;

/** An authenticated caller. Thread-safe. A revoked principal has no rights from then on. */
public interface Principal {
  /** What a token may allow for a queue prefix. */
  enum Right {
    READ,
    SEND,
    CONSUME,
    ADMIN
  }

  /** Returns the name that owns the caller's producer sessions and leases. */
  String getName();

  /**
   * Returns whether the caller may use the producer sessions of the principal {@code ownerName}.
   */
  default boolean canUseSessionsOf(String ownerName) {
    return getName().equals(ownerName);
  }

  /** Returns whether the caller is a broker of this cluster. */
  boolean isBroker();

  /** Returns whether the caller has a right on a queue. The empty name stands for the cluster. */
  boolean hasRight(Right right, String queueName);

  /** Returns whether the caller has any right on a queue, and so may know its name. */
  default boolean canSeeQueue(String queueName) {
    return hasRight(Right.SEND, queueName)
        || hasRight(Right.CONSUME, queueName)
        || hasRight(Right.READ, queueName)
        || hasRight(Right.ADMIN, queueName);
  }

  /** Returns whether the caller has a right on at least one queue prefix. */
  default boolean hasRightOnAnyQueue(Right right) {
    return hasRight(right, "");
  }

  /** Returns whether the caller's token was revoked after it authenticated. */
  default boolean isRevoked() {
    return false;
  }
}
