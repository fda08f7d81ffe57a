package dev.tiller.queue.producer;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.IssuerHistory;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.SipHash;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * Signs each open of a producer name, so that a send can prove an epoch that a rollback has lost.
 * The number of an open has 48 bits of a signature, and a tag of 16 bits of its leader's ID.
 */
final class OpenSigner {
  private final ShardRow.Builder shardRow;
  private final IssuerHistory issuers;
  private final SipHash hashFunction;

  OpenSigner(ShardMetadata metadata) {
    shardRow = metadata.getRow();
    issuers = metadata.getIssuers();
    // Lease handles are signed with the secret itself.
    hashFunction = new SipHash(~shardRow.getSecretHigh(), shardRow.getSecretLow());
  }

  long createOpenNumber(Session session, long epoch) {
    return signOpen(
        session.rowKey, epoch, (short) issuers.findTokenIssuerId(shardRow.getNextToken()));
  }

  /** Stops the shard and returns its refusal if {@code send} proves a lost open, or else null. */
  @Nullable Failure checkRollback(Session session, SendView send) {
    SessionRow row = session.row;
    long highestEpoch = row == null ? shardRow.getMaxDeletedEpoch() : row.getEpoch();
    long openNumber = send.session().getNumber();
    boolean isOpenLost =
        send.epoch() > highestEpoch
            && session.rowKey.table() == Tables.NAMED_SESSION
            && openNumber == signOpen(session.rowKey, send.epoch(), (short) openNumber);
    return isOpenLost ? issuers.reportRollback("a producer has the epoch " + send.epoch()) : null;
  }

  /** The route key is signed too, because under any other the name has no row. */
  private long signOpen(RowKey sessionKey, long epoch, short tag) {
    byte[] input =
        Bytes.concat(
            Shorts.toByteArray(tag),
            Longs.toByteArray(sessionKey.routeKey()),
            sessionKey.suffix().toByteArray());
    return (hashFunction.computeHash(epoch, input, input.length) << Short.SIZE)
        | Short.toUnsignedLong(tag);
  }
}
