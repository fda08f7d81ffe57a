package dev.tiller.client.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitWindowTest {
  private static final int COMMIT_BYTES = 1000;
  private static final int WINDOW_COMMIT_COUNT = 4;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final CommitWindow window =
      new CommitWindow(loop, WINDOW_COMMIT_COUNT * COMMIT_BYTES, () -> {});
  private final List<Runnable> commitsInFlight = new ArrayList<>();

  @Test
  void eachResultAdmitsOneWaitingCommit() {
    submitCommits(100);
    assertThat(commitsInFlight).hasSize(WINDOW_COMMIT_COUNT);

    commitsInFlight.remove(0).run();

    assertThat(commitsInFlight).hasSize(WINDOW_COMMIT_COUNT);
  }

  @Test
  void smallCommitOvertakesWaitingOnes() {
    submitCommits(100);

    window.submitCommit(10, commitsInFlight::add);

    assertThat(commitsInFlight).hasSize(WINDOW_COMMIT_COUNT + 1);
  }

  @Test
  void unansweredCommitsReleaseTheWindowOnce() {
    submitCommits(100);

    loop.advanceMs(500);
    assertThat(commitsInFlight).hasSize(2 * WINDOW_COMMIT_COUNT);

    List.copyOf(commitsInFlight.subList(0, WINDOW_COMMIT_COUNT)).forEach(Runnable::run);
    assertThat(commitsInFlight).hasSize(2 * WINDOW_COMMIT_COUNT);
  }

  private void submitCommits(int count) {
    for (int index = 0; index < count; index++) {
      window.submitCommit(COMMIT_BYTES, commitsInFlight::add);
    }
  }
}
