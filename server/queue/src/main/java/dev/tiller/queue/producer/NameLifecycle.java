package dev.tiller.queue.producer;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.queue.rows.EpochEnd;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.SessionRowOrBuilder;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ProducerNameMetrics;
import dev.tiller.queue.runtime.ShardMetadata;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a producer name is created, reopened and reset, and counts a shard's names.
 *
 * <p>A new name starts above every epoch that the shard has deleted. An epoch below a row's first
 * one therefore belongs to forgotten sequences, although a deleted name leaves no row. A row of
 * data format 1 lacks its first epoch, and gets the highest that is possible.
 */
final class NameLifecycle {
  /** Each send writes them again, as part of the row. */
  private static final int MAX_EPOCH_END_COUNT = 8;

  private static final int MAX_EARLIER_OPEN_ID_COUNT = 4;

  private static final int MAX_DELETED_NAME_COUNT = 1024;

  /** Of the names that this leader has deleted last, oldest first. */
  private final LongLinkedOpenHashSet deletedRouteKeys = new LongLinkedOpenHashSet(0);

  private final ShardRow.Builder shardRow;
  private final int maxNameCount;
  private final ProducerNameMetrics.Usage usage;

  NameLifecycle(ShardMetadata metadata, int maxNameCount, ProducerNameMetrics.Usage usage) {
    this.maxNameCount = maxNameCount;
    this.usage = usage;
    shardRow = metadata.getRow();
    usage.setNameCount(shardRow.getNamedProducerCount());
  }

  /** Returns the refusal of {@code open}, or null. {@code row} is null for an unknown name. */
  @Nullable Failure checkOpen(OpenSession open, @Nullable SessionRow row) {
    String name = open.getSession().getName();
    if (row != null && row.getEarlierOpenIdsList().contains(open.getOpenId())) {
      return Failures.create(
          FailureCode.FENCED_EPOCH,
          "an attempt of this open of producer \"%s\" succeeded, and epoch %d has fenced it since"
              .formatted(name, row.getEpoch()));
    }
    long previousEpoch = open.getPreviousEpoch();
    if (previousEpoch != 0
        && (row == null || previousEpoch < getFirstEpoch(row) || previousEpoch > row.getEpoch())) {
      return Failures.create(
          FailureCode.SESSION_EXPIRED,
          "producer \"%s\" has no record of previous_epoch %d: %s"
              .formatted(name, previousEpoch, describeLostEpoch(previousEpoch, row)));
    }
    if (row == null
        && open.getRequiresCurrentEpoch()
        && deletedRouteKeys.contains(open.getSession().getRouteKey())) {
      return Failures.create(
          FailureCode.CONFLICT,
          "producer \"%s\" was deleted, and this may be a copy of its first open".formatted(name));
    }
    if (row == null) {
      return shardRow.getNamedProducerCount() < maxNameCount
          ? null
          : Failures.create(
              FailureCode.QUOTA_EXCEEDED,
              "the shard of \"%s\" has its limit of %d producer names; delete unused producers"
                  .formatted(name, maxNameCount));
    }
    if (open.getRequiresCurrentEpoch() && previousEpoch != row.getEpoch()) {
      return Failures.create(
          FailureCode.CONFLICT,
          "previous_epoch is %d but producer \"%s\" has been opened with epoch %d"
              .formatted(previousEpoch, name, row.getEpoch()));
    }
    // A late copy of a reset must not rewind the sends that have followed the original.
    if (changesSequence(open, row) && row.getLastSequence() > row.getSkippedSequenceCount()) {
      return Failures.create(
          FailureCode.CONFLICT,
          "next_sequence is %d but producer \"%s\" has stored sequences up to %d. %s"
              .formatted(
                  open.getResetSequence(),
                  name,
                  row.getLastSequence(),
                  open.getResetSequence() > row.getLastSequence()
                      ? "To skip the sequences in between, delete it first"
                      : describeResumption(row)));
    }
    return null;
  }

  private static String describeLostEpoch(long epoch, @Nullable SessionRow row) {
    if (row != null
        && row.getFirstEpochBeforeRestore() != 0
        && epoch >= row.getFirstEpochBeforeRestore()) {
      return "the cluster was restored or recovered since. " + describeResumption(row);
    }
    String cause =
        row != null && epoch < row.getEpoch() && isFirstEpochEstimated(row)
            ? "the name was deleted since, or release 0.1.0 did not record that it was not"
            : "the name was deleted or reset since, or a restore or recovery lacks it";
    return cause
        + ". Find the first sequence that this cluster has not stored, and reset the producer to it";
  }

  private static String describeResumption(SessionRow row) {
    return "Open it without an epoch, and resend from sequence " + (row.getLastSequence() + 1);
  }

  /** Returns the row with the new epoch of an {@code open} that {@link #checkOpen} has accepted. */
  SessionRow.Builder startEpoch(OpenSession open, @Nullable SessionRow row) {
    if (row == null) {
      addNames(1);
      return createRow(open, shardRow.getMaxDeletedEpoch() + 1);
    }
    long epoch = getHighestEpoch(row) + 1;
    if (row.getFenced() && !changesSequence(open, row)) {
      // The sequences of the lost epochs are forgotten.
      return row.toBuilder()
          .setEpoch(epoch)
          .setFirstEpoch(epoch)
          .clearFirstEpochEstimated()
          .clearFenced();
    }
    return changesSequence(open, row)
        ? createRow(open, epoch)
        : recordEpochEnd(row)
            .setEpoch(epoch)
            .setFirstEpoch(getFirstEpoch(row))
            .setFirstEpochEstimated(isFirstEpochEstimated(row));
  }

  /** Lets {@link #checkOpen} refuse a retry of the open of {@code row}, which has been fenced. */
  static void recordEarlierOpen(SessionRow row, SessionRow.Builder newRow) {
    List<Long> ids = new ArrayList<>(row.getEarlierOpenIdsList());
    if (row.getOpenId() != 0) {
      ids.add(row.getOpenId());
    }
    newRow
        .clearEarlierOpenIds()
        .addAllEarlierOpenIds(
            ids.subList(Math.max(0, ids.size() - MAX_EARLIER_OPEN_ID_COUNT), ids.size()));
  }

  /** Returns null if the epoch of {@code close} has certainly not stored its sequence. */
  @Nullable Failure checkClose(CloseSession close, SessionRow row) {
    long epoch = close.getEpoch();
    if (epoch < getFirstEpoch(row) || epoch > getHighestEpoch(row)) {
      return Failures.create(
          FailureCode.SESSION_EXPIRED,
          "producer \"%s\" has no record of epoch %d"
              .formatted(close.getSession().getName(), epoch));
    }
    long lastSequence =
        row.getEpochEndsList().stream()
            .filter(end -> end.getEpoch() >= epoch)
            .mapToLong(EpochEnd::getLastSequence)
            .findFirst()
            .orElse(row.getLastSequence());
    return close.getUnstoredSequence() > lastSequence
        ? null
        : Failures.create(
            FailureCode.CONFLICT, "sequence " + close.getUnstoredSequence() + " is stored");
  }

  /**
   * Returns an upper bound on the epoch that stored the last sequence, or 0 if none is recorded.
   */
  static long getLastSendEpoch(SessionRowOrBuilder row) {
    EpochEnd end = row.getLastSendEpochEnd();
    return end.getLastSequence() == row.getLastSequence() ? end.getEpoch() : 0;
  }

  private static SessionRow.Builder recordEpochEnd(SessionRow row) {
    SessionRow.Builder newRow = row.toBuilder();
    EpochEnd end =
        EpochEnd.newBuilder()
            .setEpoch(row.getEpoch())
            .setLastSequence(row.getLastSequence())
            .build();
    if (getLastSendEpoch(row) == 0) {
      newRow.setLastSendEpochEnd(end);
    }
    int count = row.getEpochEndsCount();
    if (count > 0 && row.getEpochEnds(count - 1).getLastSequence() == row.getLastSequence()) {
      newRow.removeEpochEnds(count - 1);
    } else if (count >= MAX_EPOCH_END_COUNT) {
      newRow.removeEpochEnds(0);
    }
    return newRow.addEpochEnds(end);
  }

  void recordDeletion(long routeKey, SessionRow row) {
    deletedRouteKeys.addAndMoveToLast(routeKey);
    if (deletedRouteKeys.size() > MAX_DELETED_NAME_COUNT) {
      deletedRouteKeys.removeFirstLong();
    }
    shardRow.setMaxDeletedEpoch(Math.max(shardRow.getMaxDeletedEpoch(), getHighestEpoch(row)));
    addNames(-1);
  }

  private static long getHighestEpoch(SessionRow row) {
    return Math.max(row.getEpoch(), row.getLostEpoch());
  }

  private long getFirstEpoch(SessionRow row) {
    return row.getFirstEpoch() != 0
        ? row.getFirstEpoch()
        : Math.min(row.getEpoch(), shardRow.getMaxDeletedEpoch() + 1);
  }

  private static boolean isFirstEpochEstimated(SessionRow row) {
    return row.getFirstEpoch() == 0 || row.getFirstEpochEstimated();
  }

  private void addNames(int delta) {
    shardRow.setNamedProducerCount(Math.max(0, shardRow.getNamedProducerCount() + delta));
    usage.setNameCount(shardRow.getNamedProducerCount());
  }

  private static boolean changesSequence(OpenSession open, SessionRow row) {
    return open.getResetSequence() != 0 && open.getResetSequence() != row.getLastSequence() + 1;
  }

  private static SessionRow.Builder createRow(OpenSession open, long epoch) {
    long skippedCount = Math.max(0, open.getResetSequence() - 1);
    return SessionRow.newBuilder()
        .setEpoch(epoch)
        .setFirstEpoch(epoch)
        .setLastSequence(skippedCount)
        .setSkippedSequenceCount(skippedCount);
  }
}
