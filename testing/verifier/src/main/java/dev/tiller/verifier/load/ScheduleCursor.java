package dev.tiller.verifier.load;

import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Schedule.Interval;

/** Iterates over the scheduled send times of one part. */
final class ScheduleCursor {
  private final Schedule schedule;
  private final double trafficShare;
  private int segmentIndex = -1;
  private int stepIndex;
  private double sendsPerUs;

  /** The position of the first send of the current and of the next segment, in send intervals. */
  private double phase;

  private double nextPhase;
  private long sendIndex;
  private long segmentSendCount;

  ScheduleCursor(Schedule schedule, Part part, double trafficShare) {
    this.schedule = schedule;
    this.trafficShare = trafficShare;
    // The offset keeps the parts of a run from sending at the same instants.
    nextPhase = (part.index() + 0.5) / part.count();
    advanceBy(0);
  }

  boolean hasSend() {
    return sendIndex < segmentSendCount;
  }

  long getScheduledUs() {
    return schedule.segments().get(segmentIndex).startUs()
        + (long) ((sendIndex + phase) / sendsPerUs);
  }

  long getStepEndUs() {
    return schedule.steps().get(stepIndex).endUs();
  }

  long countRemainingInSegment() {
    return segmentSendCount - sendIndex;
  }

  /** Passes {@code sendCount} sends, at most {@link #countRemainingInSegment}. */
  void advanceBy(long sendCount) {
    sendIndex += sendCount;
    while (!hasSend() && segmentIndex + 1 < schedule.segments().size()) {
      Interval segment = schedule.segments().get(++segmentIndex);
      stepIndex += segment.endUs() > getStepEndUs() ? 1 : 0;
      sendsPerUs = segment.sendsPerSecond() * trafficShare / 1e6;
      double exactCount = (segment.endUs() - segment.startUs()) * sendsPerUs;
      phase = nextPhase;
      sendIndex = 0;
      segmentSendCount = (long) Math.ceil(exactCount - phase);
      nextPhase += segmentSendCount - exactCount;
    }
  }
}
