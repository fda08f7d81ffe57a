package dev.tiller.queue.runtime;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.queue.rows.Issuer;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.TokenIssuerRow;
import dev.tiller.shard.CounterClock;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records which leader issued each outbox position and fencing token that is still in use. A shard
 * that is restored from a copy issues the same values again, but its new leader has another random
 * ID. So a watermark or a lease handle from the lost part of its history is recognized, and stops
 * it.
 *
 * <p>A leader also raises the tokens and numbers to a multiple of the wall clock, so that they do
 * not repeat before such evidence arrives. Without a restore, no guarantee depends on that clock.
 */
public final class IssuerHistory {
  /** Bounds the shard row. Earlier issuers move to the {@link IssuerArchive}. */
  private static final int MAX_TOKEN_ISSUERS = 256;

  private final ShardRuntime runtime;
  private final ShardRow.Builder row;
  private final IssuerArchive archive;

  /** Adds the new leader to {@code row}, and raises its counters. */
  IssuerHistory(ShardRuntime runtime, ShardRow.Builder row) {
    this.runtime = runtime;
    this.row = row;
    archive = new IssuerArchive(runtime);
    if (row.getTokenIssuersCount() == 0) {
      // Stands for the leaders of earlier data formats, so that they do not count as forgotten.
      row.addTokenIssuers(Issuer.getDefaultInstance());
    }
    long id = runtime.random.nextLong() | 1;
    List<Issuer> positionIssuers =
        appendIssuer(row.getPositionIssuersList(), id, row.getNextOutboxPosition());
    List<Issuer> tokenIssuers = appendIssuer(row.getTokenIssuersList(), id, row.getNextToken());
    row.clearPositionIssuers().addAllPositionIssuers(positionIssuers);
    row.clearTokenIssuers().addAllTokenIssuers(tokenIssuers);
    // A clock that is ahead raises them beyond a restore's, so only a possible rollback uses it.
    if (!runtime.store.hasLiveHistory()) {
      long minCounterValue = CounterClock.getValue(runtime.loop.getWallClockMs());
      row.setNextToken(Math.max(row.getNextToken(), minCounterValue))
          .setNextNumber(Math.max(row.getNextNumber(), minCounterValue));
    }
  }

  public IssuerArchive getArchive() {
    return archive;
  }

  /** Returns the leader that assigned, or will assign, a position. */
  public Issuer findPositionIssuer(long position) {
    return findIssuer(row.getPositionIssuersList(), position);
  }

  /**
   * Returns whether a destination's watermark belongs to a history that this shard lacks. {@code
   * watermark} must not precede the issuer of the oldest outbox record.
   */
  public boolean isUnknownWatermark(long watermark, long watermarkIssuerId) {
    return findPositionIssuer(watermark).getId() != watermarkIssuerId;
  }

  /** Returns the first position above {@code position} that another leader assigned. */
  public long findIssuerEndPosition(long position) {
    for (Issuer issuer : row.getPositionIssuersList()) {
      if (issuer.getFirstValue() > position) {
        return issuer.getFirstValue();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the ID of the leader that issued, or will issue, a token, or 0 if it is not known. */
  public long findTokenIssuerId(long token) {
    if (hasIssuerInRow(token)) {
      return findIssuer(row.getTokenIssuersList(), token).getId();
    }
    TokenIssuerRow archivedIssuer = archive.findIssuer(token);
    return archivedIssuer == null ? 0 : archivedIssuer.getId();
  }

  /**
   * Returns whether an earlier release has dropped the issuer of {@code token} without archiving
   * it, so that a restore may have lost that token.
   */
  public boolean isIssuerForgotten(long token) {
    return row.getTokenIssuersCount() >= MAX_TOKEN_ISSUERS
        && !hasIssuerInRow(token)
        && archive.findIssuer(token) == null;
  }

  /**
   * Stops the shard permanently once the open batch has committed, and returns the refusal that is
   * true from then on. A deposed leader sees the same evidence, because it lacks what its
   * successors have issued, but its batch never commits.
   *
   * @param evidence from another shard or with this shard's signature, never a client's mere claim
   */
  public Failure reportRollback(String evidence) {
    if (row.getRollbackEvidence().isEmpty()) {
      row.setRollbackEvidence(evidence);
      runtime.store.afterCommit(() -> runtime.store.stepDown(createRollbackFailure().getDetail()));
    }
    return createRollbackFailure();
  }

  /** Returns the refusal of all requests if a rollback has been reported, or null. */
  public @Nullable Failure findRollbackFailure() {
    return row.getRollbackEvidence().isEmpty() ? null : createRollbackFailure();
  }

  /** Forgets the leaders whose values are no longer in use. */
  void trimIssuers() {
    while (row.getPositionIssuersCount() > 1
        && row.getPositionIssuers(1).getFirstValue() <= row.getMinOutboxPosition()) {
      row.removePositionIssuers(0);
    }
    while (row.getTokenIssuersCount() > MAX_TOKEN_ISSUERS
        || (row.getTokenIssuersCount() > 1
            && row.getTokenIssuers(1).getFirstValue() <= row.getTokenHorizon())) {
      long endToken = row.getTokenIssuers(1).getFirstValue();
      if (endToken > row.getTokenHorizon()) {
        archive.addIssuer(row.getTokenIssuers(0), endToken);
      }
      row.removeTokenIssuers(0);
    }
    archive.trimIssuers(row.getTokenHorizon());
  }

  private Failure createRollbackFailure() {
    return Failures.create(
        FailureCode.UNAVAILABLE,
        ("shard %d has stopped because its disks were rolled back: %s, which they lack;"
                + " run \"tiller cluster recover\"")
            .formatted(runtime.shardId, row.getRollbackEvidence()));
  }

  private boolean hasIssuerInRow(long token) {
    return token >= row.getTokenIssuers(0).getFirstValue();
  }

  /** Replaces a last issuer that has issued nothing. */
  private static List<Issuer> appendIssuer(List<Issuer> issuers, long id, long firstValue) {
    return Stream.concat(
            issuers.stream().filter(issuer -> issuer.getFirstValue() < firstValue),
            Stream.of(Issuer.newBuilder().setId(id).setFirstValue(firstValue).build()))
        .toList();
  }

  /** Returns the issuer of {@code value}, or the default instance if it precedes them all. */
  public static Issuer findIssuer(List<Issuer> issuers, long value) {
    for (int index = issuers.size() - 1; index >= 0; index--) {
      if (issuers.get(index).getFirstValue() <= value) {
        return issuers.get(index);
      }
    }
    return Issuer.getDefaultInstance();
  }
}
