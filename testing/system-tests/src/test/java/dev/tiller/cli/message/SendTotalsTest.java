package dev.tiller.cli.message;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SendTotalsTest {
  @Test
  void reportsEachLineWhenLaterOnesWereSavedBeforeARefusal() {
    SendTotals totals = new SendTotals();
    CompletableFuture<SendReceipt> refused = new CompletableFuture<>();
    CompletableFuture<SendReceipt> saved = completedFuture(new SendReceipt("id", 1, 1, false));
    totals.trackSend(refused, 1);
    totals.trackSend(refused, 2);
    totals.trackSend(saved, 3);
    totals.trackSend(failedFuture(new TillerException(ErrorCode.OUTCOME_UNKNOWN, "timeout")), 4);
    totals.trackSend(refused, 5);
    totals.trackSend(saved, 6);

    refused.completeExceptionally(new TillerException(ErrorCode.OVERLOADED, "depth limit"));

    assertThat(totals.getCounts()).isEqualTo(new SendTotals.Counts(2, 0, 3, 1));
    assertThat(totals.getFirstFailure()).startsWith("line 1:");
    assertThat(totals.describeLines())
        .contains("Refused lines: 1-2,5.", "unknown outcome: 4.", "up to line 6 were saved");
  }
}
