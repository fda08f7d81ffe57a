package dev.tiller.queue.producer;

import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;

/**
 * Remembers the epochs that a name's owner uses although this shard never issued them, as after a
 * restore from a copy. Such an epoch must not be issued again.
 */
final class LostEpochs {
  /** A larger difference is a caller's error, and must not exhaust the epochs. */
  private static final long MAX_LOST_COUNT = 1 << 16;

  private final ShardRow.Builder shardRow;
  private final SessionTable sessions;

  LostEpochs(ShardMetadata metadata, SessionTable sessions) {
    shardRow = metadata.getRow();
    this.sessions = sessions;
  }

  /** Returns the highest epoch that a producer of {@code row} is known to have had. */
  static long getHighestEpoch(SessionRow row) {
    return Math.max(row.getEpoch(), row.getLostEpoch());
  }

  /**
   * Records the epoch of a request, whose caller owns {@code session} if it exists.
   *
   * @param fences whether a lost epoch also ends the stored one. A send proves that a later
   *     producer runs, whereas a refused open must not disturb the present one.
   */
  void recordEpoch(Session session, long epoch, boolean fences) {
    SessionRow row = session.row;
    long storedEpoch = row == null ? shardRow.getMaxDeletedEpoch() : row.getEpoch();
    if (session.rowKey.table() != Tables.NAMED_SESSION
        || epoch <= storedEpoch
        || epoch - storedEpoch > MAX_LOST_COUNT) {
      return;
    }
    if (row == null) {
      shardRow.setMaxDeletedEpoch(epoch);
    } else {
      sessions.writeRow(
          session,
          row.toBuilder()
              .setLostEpoch(Math.max(row.getLostEpoch(), epoch))
              .setFenced(row.getFenced() || fences));
    }
  }
}
