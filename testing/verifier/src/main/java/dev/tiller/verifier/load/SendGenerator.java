package dev.tiller.verifier.load;

import dev.tiller.verifier.attribution.MessageTrace;
import dev.tiller.verifier.attribution.WaitCollector;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.verification.Hashing;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.verification.KeyState;
import dev.tiller.verifier.workload.TrafficModel;
import dev.tiller.verifier.workload.Workload.Producers;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;

/** Makes the sends of one part's producers, in open loop. One thread at a time runs it. */
final class SendGenerator {
  /** Sends that back-pressure delays this long beyond the end of their step are skipped. */
  private static final long MAX_OVERRUN_US = 1_000_000;

  private static final long BACK_PRESSURE_POLL_US = 200;
  private static final long MAX_PARK_US = 100_000;
  private static final long MAX_UNRESOLVED_BACKLOG_BYTES = 32 << 20;
  private static final long BACKLOG_TIMEOUT_US = 60_000_000;

  private final RunContext context;
  private final List<LoadClient> clients;
  private final SendTracker tracker;
  private final WaitCollector waits;
  private final SplittableRandom random;
  private final Producers producers;
  private final int firstProducer;
  private final LoadSession[] sessions;
  private final int maxProducersPerKey;

  /** The interval of the {@link TrafficModel} that this part's producers occupy. */
  private final double trafficStart;

  private final double trafficShare;
  private final ScheduleCursor cursor;
  private long messageCount;
  private long sessionCount;
  private volatile boolean stopped;

  SendGenerator(
      RunContext context,
      List<LoadClient> clients,
      SendTracker tracker,
      WaitCollector waits,
      SplittableRandom random) {
    this.context = context;
    this.clients = clients;
    this.tracker = tracker;
    this.waits = waits;
    this.random = random;
    producers = context.getWorkload().producers();
    firstProducer = (int) context.part().computeRangeStart(producers.count());
    sessions =
        new LoadSession[(int) context.part().computeRangeEnd(producers.count()) - firstProducer];
    trafficStart = (double) firstProducer / producers.count();
    trafficShare = (double) sessions.length / producers.count();
    cursor = new ScheduleCursor(context.plan().schedule(), context.part(), trafficShare);
    maxProducersPerKey =
        KeyState.computeSourceCapacity(context.getWorkload().stages().get(0).stateBytes());
    for (int index = 0; index < sessions.length; index++) {
      sessions[index] = openSession(index);
    }
  }

  /** Sends this part's share of the backlog as fast as the cluster accepts it. */
  void sendBacklog() {
    long total = context.getWorkload().backlogMessages();
    long count =
        total * (firstProducer + sessions.length) / producers.count()
            - total * firstProducer / producers.count();
    for (long index = 0; index < count; index++) {
      awaitBacklogCapacity(MAX_UNRESOLVED_BACKLOG_BYTES);
      sendMessage(MessageHeader.BACKLOG);
    }
    awaitBacklogCapacity(0);
  }

  void sendMinimalMessages(int count, IntUnaryOperator keySelector) {
    for (int index = 0; index < count; index++) {
      awaitBacklogCapacity(MAX_UNRESOLVED_BACKLOG_BYTES);
      int key = keySelector.applyAsInt(index);
      sendMessage(MessageHeader.MINIMAL, context.traffic().findQueueOfKey(key), key);
    }
    awaitBacklogCapacity(0);
  }

  /** Makes the scheduled sends and returns at the end of the schedule, or after {@link #stop}. */
  void runSchedule() {
    for (long waitUs = sendDueMessages(); waitUs > 0; waitUs = sendDueMessages()) {
      LockSupport.parkNanos(1000 * Math.min(waitUs, MAX_PARK_US));
    }
  }

  /**
   * Makes the sends that are due. Returns the microseconds until the next call, or 0 at the end.
   */
  long sendDueMessages() {
    while (!stopped) {
      long nowUs = context.clock().getElapsedUs();
      if (!cursor.hasSend()) {
        return Math.max(0, context.plan().schedule().computeEndUs() - nowUs);
      }
      long scheduledUs = cursor.getScheduledUs();
      if (nowUs > cursor.getStepEndUs() + MAX_OVERRUN_US) {
        long skippedCount = cursor.countRemainingInSegment();
        clients.get(0).recorder().addEvents(Event.SKIPPED_SEND, skippedCount);
        cursor.advanceBy(skippedCount);
      } else if (nowUs < scheduledUs) {
        return scheduledUs - nowUs;
      } else if (tracker.getUnresolvedBytes() > SendTracker.MAX_UNRESOLVED_BYTES) {
        return BACK_PRESSURE_POLL_US;
      } else {
        sendMessage(scheduledUs);
        cursor.advanceBy(1);
      }
    }
    return 0;
  }

  /** Ends {@link #runSchedule} early. Any thread may call it. */
  void stop() {
    stopped = true;
  }

  void closeSessions() {
    for (LoadSession session : sessions) {
      session.closeWhenResolved();
    }
  }

  private void awaitBacklogCapacity(long maxUnresolvedBytes) {
    long deadlineUs = context.clock().getElapsedUs() + BACKLOG_TIMEOUT_US;
    while (stopped || tracker.getUnresolvedBytes() > maxUnresolvedBytes) {
      if (stopped || context.clock().getElapsedUs() > deadlineUs) {
        throw new IllegalStateException(
            "backlog messages are still not saved after " + BACKLOG_TIMEOUT_US / 1_000_000 + " s");
      }
      LockSupport.parkNanos(1000 * BACK_PRESSURE_POLL_US);
    }
  }

  private void sendMessage(long scheduledUs) {
    int queue = context.traffic().findQueue(trafficStart + random.nextDouble() * trafficShare);
    sendMessage(scheduledUs, queue, context.traffic().drawKey(queue, random));
  }

  private void sendMessage(long scheduledUs, int queue, int key) {
    int index = chooseProducer(queue, key);
    LoadSession session = sessions[index];
    long nowUs = context.clock().getElapsedUs();
    waits.recordSend(scheduledUs, nowUs);
    MessageHeader header =
        new MessageHeader(
            context.part().toGlobalNumber(messageCount++),
            scheduledUs,
            (int) (nowUs / 1000),
            session.getSource(),
            session.getSendCount());
    boolean backPressured = tracker.getUnresolvedBytes() > SendTracker.MAX_UNRESOLVED_BYTES / 2;
    MessageTrace trace =
        MessageTrace.ofSend(context.part().index(), scheduledUs, header.createdMs(), backPressured);
    session.sendMessage(
        context.messages().createMessage(Item.encodeAddress(0, queue, key), header, trace, random),
        scheduledUs,
        random.nextDouble() < producers.resendFraction());
    if (session.getSendCount() == producers.sendsPerSession() || session.isStopped()) {
      session.closeWhenResolved();
      sessions[index] = openSession(index);
    }
  }

  /**
   * Chooses one of the queue's producers. A key uses no more of them than its state can remember,
   * so that the order of every pair of one producer's messages is checked.
   */
  private int chooseProducer(int queue, int key) {
    double start = Math.max(trafficStart, context.traffic().getQueueStart(queue));
    double end = Math.min(trafficStart + trafficShare, context.traffic().getQueueStart(queue + 1));
    double fraction =
        key == TrafficModel.UNKEYED
            ? random.nextDouble()
            : new SplittableRandom(Hashing.hashPair(key, random.nextInt(maxProducersPerKey)))
                .nextDouble();
    int producer = (int) ((start + fraction * (end - start)) * producers.count());
    return Math.max(0, Math.min(sessions.length - 1, producer - firstProducer));
  }

  private LoadSession openSession(int index) {
    int producer = firstProducer + index;
    boolean named =
        Math.round((producer + 1) * producers.namedFraction())
            > Math.round(producer * producers.namedFraction());
    int source = (int) context.part().toGlobalNumber(++sessionCount);
    // Neighbouring producers share queues, so their requests batch best on one connection.
    LoadClient client = clients.get((int) ((long) index * clients.size() / sessions.length));
    return new LoadSession(context, client, tracker, source, named);
  }
}
