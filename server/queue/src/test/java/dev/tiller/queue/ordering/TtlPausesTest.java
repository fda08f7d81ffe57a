package dev.tiller.queue.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.rows.TtlPauseRow;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each period of a key ends with a pause. */
class TtlPausesTest {
  private static final long PERIOD_MS = 10_000;
  private static final long PAUSE_MS = 1000;

  @Test
  void pausedTimeIsExactWhileTheRowHasAllSums() {
    assertPausedTimeExact(TtlPauses.MAX_EARLIER_SUM_COUNT + 1);
  }

  @Test
  @ExpectedToFail("A removed sum lets earlier pauses count for a later message")
  void pausedTimeIsExactAfterManyPauses() {
    assertPausedTimeExact(100);
  }

  @Test
  void manyPausesKeepTheRowBoundedAndShortenNoTtl() {
    int pauseCount = 1000;
    TtlPauseRow pause = createPauses(pauseCount);

    assertThat(pause.getEarlierSumsCount()).isEqualTo(TtlPauses.MAX_EARLIER_SUM_COUNT);
    for (int index = 0; index < pauseCount; index++) {
      long expectedMs = (pauseCount - index) * PAUSE_MS;
      assertThat(TtlPauses.computePausedMs(pause, index * PERIOD_MS))
          .isBetween(expectedMs, 4 * expectedMs);
    }
  }

  private static void assertPausedTimeExact(int pauseCount) {
    TtlPauseRow pause = createPauses(pauseCount);
    for (long tickMs = 0; tickMs < pauseCount * PERIOD_MS; tickMs += 250) {
      long laterPauseCount = pauseCount - 1 - tickMs / PERIOD_MS;
      assertThat(TtlPauses.computePausedMs(pause, tickMs))
          .isEqualTo(
              laterPauseCount * PAUSE_MS + Math.min(PAUSE_MS, PERIOD_MS - tickMs % PERIOD_MS));
    }
  }

  private static TtlPauseRow createPauses(int pauseCount) {
    TtlPauseRow pause = TtlPauseRow.getDefaultInstance();
    for (long endMs = PERIOD_MS; endMs <= pauseCount * PERIOD_MS; endMs += PERIOD_MS) {
      pause = TtlPauses.addPause(pause, endMs - PAUSE_MS, endMs - 1, /* isOpen= */ true);
      pause = TtlPauses.addPause(pause, endMs - 1, endMs, /* isOpen= */ false);
    }
    return pause;
  }
}
