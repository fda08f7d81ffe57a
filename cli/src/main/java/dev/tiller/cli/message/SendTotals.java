package dev.tiller.cli.message;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import java.util.BitSet;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of a command's sends. Thread-safe. */
final class SendTotals {
  /** The counts at one instant. {@code duplicates} are included in {@code saved}. */
  record Counts(long saved, long duplicates, long refused, long outcomeUnknown) {
    String formatSentence() {
      return "Saved "
          + saved
          + (saved == 1 ? " message" : " messages")
          + (duplicates == 0 ? "" : " (" + duplicates + " stored before)")
          + (refused == 0 ? "" : "; " + refused + " refused")
          + (outcomeUnknown == 0 ? "" : "; " + outcomeUnknown + " with unknown outcome")
          + ".";
    }
  }

  private long savedCount;
  private long duplicateCount;
  private final BitSet refusedLines = new BitSet();
  private final BitSet unknownLines = new BitSet();
  private volatile int lastLineNumber;
  private int firstFailedLineNumber = Integer.MAX_VALUE;
  private volatile @Nullable String firstFailure;

  /** Counts a send when it ends. {@code lineNumber} is its line in the input, or 0. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  void trackSend(CompletableFuture<SendReceipt> send, int lineNumber) {
    lastLineNumber = lineNumber;
    send.whenComplete(
        (receipt, failure) -> {
          if (failure == null) {
            recordReceipt(receipt);
          } else {
            recordFailure(failure, lineNumber);
          }
        });
  }

  @Nullable String getFirstFailure() {
    return firstFailure;
  }

  synchronized Counts getCounts() {
    return new Counts(
        savedCount, duplicateCount, refusedLines.cardinality(), unknownLines.cardinality());
  }

  /** Returns the outcome of every line. Call it once all sends have ended. */
  synchronized String describeLines() {
    return "Refused lines: %s. Lines with unknown outcome: %s. All others up to line %d were saved, and no later line was sent."
        .formatted(formatRanges(refusedLines), formatRanges(unknownLines), lastLineNumber);
  }

  private static String formatRanges(BitSet lines) {
    StringJoiner ranges = new StringJoiner(",").setEmptyValue("none");
    int first = lines.nextSetBit(0);
    while (first >= 0) {
      int last = lines.nextClearBit(first) - 1;
      ranges.add(first == last ? Integer.toString(first) : first + "-" + last);
      first = lines.nextSetBit(last + 1);
    }
    return ranges.toString();
  }

  private synchronized void recordReceipt(SendReceipt receipt) {
    savedCount++;
    if (receipt.duplicate()) {
      duplicateCount++;
    }
  }

  private synchronized void recordFailure(Throwable failure, int lineNumber) {
    if (failure instanceof TillerException refusal
        && refusal.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
      refusedLines.set(lineNumber);
    } else {
      unknownLines.set(lineNumber);
    }
    // A later line can fail first, for example in the client while its predecessor is in flight.
    if (lineNumber < firstFailedLineNumber) {
      firstFailedLineNumber = lineNumber;
      firstFailure = (lineNumber == 0 ? "" : "line " + lineNumber + ": ") + failure.getMessage();
    }
  }
}
