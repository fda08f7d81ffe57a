package dev.tiller.queue.quota;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Quota;
import dev.tiller.protocol.wire.QuotaUsage;
import org.jspecify.annotations.Nullable;

/** One shard's view of a quota: its own use, and what the controller last said of the others. */
final class QuotaAccount {
  Quota quota;

  /** The sum of this shard's {@link QueueUsage}s. */
  long localBytes;

  private QuotaUsage others = QuotaUsage.getDefaultInstance();

  /** The sends that the shard may still accept. A large request can make it negative. */
  private double sendTokens;

  private long refilledAtMs;
  private long sendCount;
  private boolean sendsRequested;
  private boolean checked = true;
  private long reportedBytes;
  private long reportedAtMs;

  QuotaAccount(Quota quota, long nowMs) {
    this.quota = quota;
    sendTokens = quota.getMaxSendsPerS();
    refilledAtMs = nowMs;
    reportedAtMs = nowMs;
  }

  boolean isFull() {
    return quota.getMaxBytes() != 0 && localBytes + others.getUsedBytes() >= quota.getMaxBytes();
  }

  /** Returns the refusal of a request that would use more bytes, or null. */
  @Nullable Failure checkBytes() {
    checked = true;
    return isFull()
        ? Failures.create(
            FailureCode.QUOTA_EXCEEDED,
            "quota \"%s\" has reached its max_bytes of %d"
                .formatted(quota.getPrefix(), quota.getMaxBytes()))
        : null;
  }

  /** Returns the refusal of a send that exceeds the rate, or null. */
  @Nullable Failure checkSendRate(long nowMs) {
    sendsRequested = true;
    refillTokens(nowMs);
    return quota.getMaxSendsPerS() == 0 || sendTokens > 0
        ? null
        : Failures.create(
            FailureCode.OVERLOADED,
            "quota \"%s\" has reached its max_sends_per_s of %d"
                .formatted(quota.getPrefix(), quota.getMaxSendsPerS()));
  }

  void recordSend() {
    sendCount++;
    if (quota.getMaxSendsPerS() != 0) {
      sendTokens--;
    }
  }

  /** Returns whether this shard or the others may have to learn something new. */
  boolean needsReport() {
    return checked || localBytes != reportedBytes || isFull();
  }

  /**
   * Returns the use since the last report. A shard that is repaying a request uses its whole rate.
   */
  QuotaUsage createReport(long nowMs) {
    refillTokens(nowMs);
    double rate =
        sendTokens < 0 ? computeSendRate() : 1000.0 * sendCount / Math.max(1, nowMs - reportedAtMs);
    QuotaUsage usage =
        QuotaUsage.newBuilder()
            .setPrefix(quota.getPrefix())
            .setUsedBytes(localBytes)
            .setSendsPerS(rate)
            .setSendingShardCount(sendsRequested || sendTokens < 0 ? 1 : 0)
            .build();
    // The next report must withdraw this rate.
    checked = usage.getSendingShardCount() > 0;
    sendsRequested = false;
    sendCount = 0;
    reportedBytes = localBytes;
    reportedAtMs = nowMs;
    return usage;
  }

  /** An incomplete sum cannot show that bytes were freed. */
  void recordOthers(QuotaUsage usage, boolean incomplete) {
    others =
        incomplete && others.getUsedBytes() > usage.getUsedBytes()
            ? usage.toBuilder().setUsedBytes(others.getUsedBytes()).build()
            : usage;
  }

  /** Saves at most a second's sends. */
  private void refillTokens(long nowMs) {
    double rate = computeSendRate();
    sendTokens = rate == 0 ? 0 : Math.min(rate, sendTokens + rate * (nowMs - refilledAtMs) / 1000);
    refilledAtMs = nowMs;
  }

  /** Returns an equal share of the limit, or all that the other shards leave if that is more. */
  private double computeSendRate() {
    double maxRate = quota.getMaxSendsPerS();
    return Math.max(maxRate / (others.getSendingShardCount() + 1), maxRate - others.getSendsPerS());
  }
}
