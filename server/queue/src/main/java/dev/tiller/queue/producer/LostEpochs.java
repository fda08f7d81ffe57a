package dev.tiller.queue.producer;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.IssuerHistory;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.SipHash;
import dev.tiller.queue.runtime.Tables;

/**
 * Remembers the epochs that a name's owner uses although this shard never issued them, as after a
 * restore from a copy. Such an epoch must not be issued again.
 *
 * <p>Only a signed open number proves a restore. Any other epoch may be a caller's error, so it is
 * merely skipped.
 */
final class LostEpochs {
  /** A larger difference is a caller's error, and must not exhaust the epochs. */
  private static final long MAX_LOST_COUNT = 1 << 16;

  private final ShardRow.Builder shardRow;
  private final IssuerHistory issuers;
  private final SipHash hashFunction;
  private final SessionTable sessions;

  LostEpochs(ShardMetadata metadata, SessionTable sessions) {
    shardRow = metadata.getRow();
    issuers = metadata.getIssuers();
    // Lease handles are signed with the secret itself.
    hashFunction = new SipHash(~shardRow.getSecretHigh(), shardRow.getSecretLow());
    this.sessions = sessions;
  }

  /** Returns the highest epoch that a producer of {@code row} is known to have had. */
  static long getHighestEpoch(SessionRow row) {
    return Math.max(row.getEpoch(), row.getLostEpoch());
  }

  /** Returns the number of a new open: 32 bits of the leader's ID, and 32 of a signature. */
  long createOpenNumber(Session session, long epoch) {
    return signOpen(session, epoch, (int) issuers.findTokenIssuerId(shardRow.getNextToken()));
  }

  /**
   * Records the epoch of a request, whose caller owns {@code session} if it exists.
   *
   * @param openNumber that of the request, or 0. If it is genuine, a lost epoch fences the stored
   *     one.
   */
  void recordEpoch(Session session, long epoch, long openNumber) {
    SessionRow row = session.row;
    long storedEpoch = row == null ? shardRow.getMaxDeletedEpoch() : row.getEpoch();
    if (session.rowKey.table() != Tables.NAMED_SESSION
        || epoch <= storedEpoch
        || epoch - storedEpoch > MAX_LOST_COUNT) {
      return;
    }
    boolean genuine = openNumber != 0 && openNumber == signOpen(session, epoch, (int) openNumber);
    if (row != null) {
      sessions.writeRow(
          session,
          row.toBuilder()
              .setLostEpoch(Math.max(row.getLostEpoch(), epoch))
              .setFenced(row.getFenced() || genuine));
    } else if (genuine) {
      shardRow.setMaxDeletedEpoch(epoch);
    }
  }

  private long signOpen(Session session, long epoch, int issuerBits) {
    byte[] input =
        Bytes.concat(Ints.toByteArray(issuerBits), session.rowKey.suffix().toByteArray());
    return (hashFunction.computeHash(epoch, input, input.length) << Integer.SIZE)
        | Integer.toUnsignedLong(issuerBits);
  }
}
