package dev.tiller.shard;

/**
 * The Lamport clock that makes the shards' backups consistent with each other. Every request and
 * response between shards carries the sender's number, and raises the receiver's before it has any
 * other effect. A shard's <em>cut</em> for a number is its state before the first batch with that
 * number, so no cut contains an effect whose cause another cut lacks. The service stores the number
 * in every batch. Owned by the shard's loop.
 */
public final class CutClock {
  private long number;
  private long sealedNumber;

  /** Returns the number of the open batch, which is 0 before the first cut. */
  public long getNumber() {
    return number;
  }

  /** Continues from the stored number, without a cut. */
  public void restoreNumber(long storedNumber) {
    number = storedNumber;
    sealedNumber = storedNumber;
  }

  /** Puts a cut before the open batch if {@code receivedNumber} is new. It requests no commit. */
  public void raiseNumber(long receivedNumber) {
    number = Math.max(number, receivedNumber);
  }

  /** Returns the number of the cut before the batch that is being sealed, or 0 if it has none. */
  public long sealBatch() {
    long cutNumber = number > sealedNumber ? number : 0;
    sealedNumber = number;
    return cutNumber;
  }
}
