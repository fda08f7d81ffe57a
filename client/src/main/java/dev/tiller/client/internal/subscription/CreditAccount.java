package dev.tiller.client.internal.subscription;

/** What a {@link CreditAllocator} knows about one shard. Owned by the loop. */
public final class CreditAccount {
  /** Sends a change of credit to the shard. */
  interface Sender {
    void sendCreditChange(int addedCredit, int recalledCredit);
  }

  final Sender sender;

  /** The shard has a subscription that can take credit. */
  boolean active;

  /** The consumer is assigned to other shards, so this one gets credit only for its demand. */
  boolean standby;

  /** The standby has had its turn, and its demand now waits for that of all other shards. */
  boolean deferred;

  /** Given to the shard, and not yet reported as used or returned. */
  int credit;

  /** The part of {@link #credit} that is not yet sent. */
  int unsentCredit;

  /** The reported backlog that {@link #credit} does not cover. */
  int demand;

  /** The reported age of the backlog. */
  long backlogAgeMs;

  /** The portions of credit that the shard has received in its current turn. */
  int portionCount;

  /** Grants of this shard that use capacity. */
  int occupiedSlotCount;

  /** Slots that grants of this shard have released since the last allocation. */
  int releasedSlotCount;

  /** The amount of an unanswered recall, or 0. */
  int recalledCredit;

  long recalledAtMs;

  /** Until then the shard keeps its credit, because it has reported a backlog. */
  long protectedUntilMs = Long.MIN_VALUE;

  private long answeredRequestMs = Long.MIN_VALUE;

  CreditAccount(Sender sender) {
    this.sender = sender;
  }

  /**
   * Returns when the latest request that the shard has answered was sent. Its responses arrive in
   * order, so a grant that arrives from now on was made after that time.
   */
  public long getAnsweredRequestMs() {
    return answeredRequestMs;
  }

  /** Records that the shard has answered a request that was sent at or after {@code requestMs}. */
  public void recordAnsweredRequest(long requestMs) {
    answeredRequestMs = Math.max(answeredRequestMs, requestMs);
  }
}
