package dev.tiller.verifier.recording;

import dev.tiller.verifier.load.MessageFactory.IdentifiedMessage;
import dev.tiller.verifier.load.MessageHeader;
import dev.tiller.verifier.load.Part;
import dev.tiller.verifier.workload.Schedule.Interval;
import dev.tiller.verifier.workload.Workload.Producers;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes one process's share of the sends. After a restart, a pause or back-pressure it catches up
 * on the recent part of the schedule and skips the rest. Not thread-safe.
 */
final class RecordingProducers {
  /** The client's send buffer must be larger, so that a send never blocks. */
  static final int MAX_UNRESOLVED_BYTES = 64 << 20;

  /** After an outage, further sends would wait in the client until they time out. */
  private static final int MAX_UNRESOLVED_COUNT = 8192;

  private static final long MAX_LAG_US = 60_000_000;
  private static final long MAX_LAG_AT_START_US = 3_000_000;

  /** Long enough for a failover to happen between a send and its repetition. */
  private static final int MAX_RESEND_DELAY_MS = 5000;

  private static final double MIN_RESEND_FRACTION = 0.01;
  private static final double MIN_NAMED_FRACTION = 0.125;

  private final ProcessContext context;
  private final Part part;
  private final Producers producers;
  private final SplittableRandom random;
  private final Semaphore freeBytes = new Semaphore(MAX_UNRESOLVED_BYTES);
  private final Map<Integer, RecordingSession> sessionsByProducer = new HashMap<>();
  private int namedSessionCount;
  private long lastBlockedUs;

  RecordingProducers(ProcessContext context, SplittableRandom random) {
    this.context = context;
    this.part = context.run().part();
    this.producers = context.run().getWorkload().producers();
    this.random = random;
  }

  void sendBacklog() {
    for (long index = 0; index < context.run().getWorkload().backlogMessages(); index++) {
      sendMessage(MessageHeader.BACKLOG);
    }
    awaitSends();
  }

  void runSchedule() {
    long firstUs = context.plan().computeElapsedUs() - MAX_LAG_AT_START_US;
    for (Interval segment : context.plan().getLoad().schedule().segments()) {
      double intervalUs = 1e6 * part.count() / segment.sendsPerSecond();
      double timeUs = Math.max(firstUs, segment.startUs()) + random.nextDouble() * intervalUs;
      for (; timeUs < segment.endUs(); timeUs += intervalUs) {
        if (awaitScheduledTime((long) timeUs)) {
          sendMessage((long) timeUs);
        }
      }
    }
    awaitSends();
  }

  /** Returns false if the send is too late to be made. */
  private boolean awaitScheduledTime(long scheduledUs) {
    long nowUs = context.plan().computeElapsedUs();
    for (; nowUs < scheduledUs; nowUs = context.plan().computeElapsedUs()) {
      LockSupport.parkNanos(1000 * (scheduledUs - nowUs));
    }
    return nowUs - scheduledUs < MAX_LAG_US;
  }

  private void sendMessage(long scheduledUs) {
    double trafficPosition = (part.index() + random.nextDouble()) / part.count();
    boolean backPressured = scheduledUs < lastBlockedUs;
    IdentifiedMessage message =
        context.createMessage(
            context.drawAddress(0, trafficPosition, random), scheduledUs, backPressured, random);
    int sizeBytes =
        Math.max(message.message().body().length, MAX_UNRESOLVED_BYTES / MAX_UNRESOLVED_COUNT);
    if (!freeBytes.tryAcquire(sizeBytes)) {
      freeBytes.acquireUninterruptibly(sizeBytes);
      lastBlockedUs = context.plan().computeElapsedUs();
    }
    int producer = (int) (trafficPosition * producers.count());
    RecordingSession session =
        sessionsByProducer.computeIfAbsent(producer, unused -> openSession());
    boolean resend =
        random.nextDouble() < Math.max(MIN_RESEND_FRACTION, producers.resendFraction());
    session.sendMessage(
        message,
        resend ? random.nextInt(MAX_RESEND_DELAY_MS) : RecordingSession.NO_RESEND,
        () -> freeBytes.release(sizeBytes));
    if (session.getSendCount() == producers.sendsPerSession() || session.isUnusable()) {
      session.closeAfterSends();
      sessionsByProducer.remove(producer);
    }
  }

  private RecordingSession openSession() {
    if (random.nextDouble() >= Math.max(MIN_NAMED_FRACTION, producers.namedFraction())) {
      return RecordingSession.openAnonymous(context);
    }
    String name =
        "chaos-%s-%d-%d"
            .formatted(context.plan().getLoad().runId(), part.index(), namedSessionCount++);
    return RecordingSession.openNamed(context, name);
  }

  private void awaitSends() {
    freeBytes.acquireUninterruptibly(MAX_UNRESOLVED_BYTES);
  }
}
