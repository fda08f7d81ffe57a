package dev.tiller.verifier.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.workload.Schedule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallTrackerTest {
  private final Recorder recorder = new Recorder(Schedule.create(10, 60, List.of(1.0), List.of()));
  private final StallTracker tracker = new StallTracker(2);

  @Test
  void ignoresIdleTimeAndTheWarmup() {
    recordCommit(0, 0, 9000);
    recordCommit(0, 30_000, 30_005);

    assertThat(getMaxStallMs()).isEqualTo(5);
  }

  @Test
  void ignoresTheWaitInAQueueThatKeepsCommitting() {
    for (long nowMs = 10_020; nowMs < 20_000; nowMs += 20) {
      recordCommit(0, 10_000, nowMs);
    }

    assertThat(getMaxStallMs()).isEqualTo(20);
  }

  @Test
  void findsAStallOfOneQueueThatANewMessageEnded() {
    recordCommit(0, 11_000, 11_002);
    recordCommit(1, 13_000, 13_002);
    recordCommit(0, 14_998, 15_000);
    recordCommit(0, 12_000, 15_004);

    assertThat(getMaxStallMs()).isEqualTo(3000);
  }

  @Test
  void aSharedQueueStallsOnlyWhileNoPartCommits() {
    CommitBursts first = new CommitBursts();
    first.recordCommit(11_000, 11_002);
    first.recordCommit(11_500, 19_000);
    CommitBursts second = new CommitBursts();
    for (long nowMs = 11_000; nowMs <= 16_000; nowMs += 100) {
      second.recordCommit(nowMs, nowMs);
    }
    second.recordCommit(17_990, 18_000);
    List<CommitBursts.Burst> bursts = new ArrayList<>(first.createSnapshot());
    bursts.addAll(second.createSnapshot());

    CommitBursts.recordStalls(bursts, recorder);

    assertThat(getMaxStallMs()).isEqualTo(2000);
    assertThat(recorder.createSnapshot().seconds().get(16).stallMs()).isEqualTo(2000);
  }

  private void recordCommit(int queue, long committableMs, long nowMs) {
    tracker.recordCommit(queue, committableMs * 1000, nowMs * 1000, recorder);
  }

  private long getMaxStallMs() {
    return recorder.createSnapshot().steps().get(0).maxStallUs() / 1000;
  }
}
