package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.Heartbeat.ReadSpeed;
import dev.tiller.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds brokers that send heartbeats but are much slower than the others. A broker's <em>delay</em>
 * is the time from the reply to a heartbeat until its next one, which crosses the network and each
 * of its event loops, plus the age of its oldest unflushed write. Owned by the shard's loop.
 */
final class SlowBrokerDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowBrokerDetector.class);

  /** A delay is high above half a heartbeat interval and above this multiple of the median. */
  private static final int MEDIAN_MULTIPLE = 8;

  /** A broker becomes slow once its delay has been high for this many heartbeat intervals. */
  private static final int DETECTION_INTERVALS = 10;

  /** It stays slow until its delay has been normal for this many. */
  private static final int RECOVERY_INTERVALS = 60;

  /** Load that leaves a slow broker may slow others, so only one in this many can be slow. */
  private static final int BROKERS_PER_SLOW_BROKER = 5;

  private static final double SMOOTHING_WEIGHT = 0.4;
  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final ControlSettings settings;
  private final Map<Integer, BrokerDelay> delays = new HashMap<>();
  private double medianDelayMs;
  private long medianHighSinceMs = NEVER;

  private static final class BrokerDelay {
    long repliedAtMs = NEVER;
    double averageMs;
    long highSinceMs = NEVER;
    long slowUntilMs = Long.MIN_VALUE;
    ReadSpeed readSpeed = ReadSpeed.READ_SPEED_NORMAL;
    long slowReadsSinceMs = NEVER;
    String release = "";
    boolean isMarkedForReads;
  }

  SlowBrokerDetector(EventLoop loop, ControlSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  void recordReply(int brokerId) {
    delays.computeIfAbsent(brokerId, id -> new BrokerDelay()).repliedAtMs = loop.getMonotonicMs();
  }

  /** An {@code overloaded} broker does not become slow: it must lose some load, not all. */
  void recordHeartbeat(int brokerId, long flushDelayMs, boolean overloaded) {
    BrokerDelay delay = delays.get(brokerId);
    if (delay == null || delay.repliedAtMs == NEVER) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    // The cap lets the average forget an outage before the detection time ends.
    long sampleMs = Math.min(settings.brokerTimeoutMs(), nowMs - delay.repliedAtMs + flushDelayMs);
    delay.repliedAtMs = NEVER;
    delay.averageMs += SMOOTHING_WEIGHT * (sampleMs - delay.averageMs);
    boolean high = delay.averageMs > Math.max(getMinHighDelayMs(), MEDIAN_MULTIPLE * medianDelayMs);
    delay.highSinceMs = high ? Math.min(delay.highSinceMs, nowMs) : NEVER;
    if (hasLasted(delay.highSinceMs, DETECTION_INTERVALS) && (!overloaded || isSlow(brokerId))) {
      delay.isMarkedForReads = false;
      markSlow(brokerId, delay);
    }
  }

  /**
   * A broker with slow reads is slow only if no other has had any recently. The median cannot
   * decide that, because a broker that leads no busy shard reads nothing, however slow its disk is.
   */
  void recordReadSpeed(Heartbeat heartbeat, boolean overloaded) {
    int brokerId = heartbeat.getBrokerId();
    BrokerDelay delay = delays.get(brokerId);
    if (delay == null) {
      return;
    }
    delay.readSpeed = heartbeat.getReadSpeed();
    delay.release = heartbeat.getRelease();
    delay.slowReadsSinceMs =
        delay.readSpeed == ReadSpeed.READ_SPEED_SLOW
            ? Math.min(delay.slowReadsSinceMs, loop.getMonotonicMs())
            : NEVER;
    if (hasLasted(delay.slowReadsSinceMs, DETECTION_INTERVALS)
        && (!overloaded || isSlow(brokerId))
        && areOtherReadSpeedsNormal(delay)) {
      delay.isMarkedForReads |= !isSlow(brokerId);
      markSlow(brokerId, delay);
    }
  }

  /** Discards the samples of the broker's previous process. A slow broker stays slow. */
  void recordRestart(int brokerId) {
    BrokerDelay delay = delays.get(brokerId);
    if (delay != null) {
      delay.repliedAtMs = NEVER;
      delay.averageMs = 0;
      delay.highSinceMs = NEVER;
      delay.slowReadsSinceMs = NEVER;
    }
  }

  void forgetBroker(int brokerId) {
    delays.remove(brokerId);
  }

  /** Call it once per planning round. */
  void updateMedian() {
    double[] averagesMs =
        delays.values().stream().mapToDouble(delay -> delay.averageMs).sorted().toArray();
    medianDelayMs = averagesMs.length == 0 ? 0 : averagesMs[(averagesMs.length - 1) / 2];
    boolean high = medianDelayMs > getMinHighDelayMs();
    medianHighSinceMs = high ? Math.min(medianHighSinceMs, loop.getMonotonicMs()) : NEVER;
  }

  boolean isSlow(int brokerId) {
    BrokerDelay delay = delays.get(brokerId);
    return delay != null && loop.getMonotonicMs() < delay.slowUntilMs;
  }

  boolean isSlowOnlyInReads(int brokerId) {
    BrokerDelay delay = delays.get(brokerId);
    return delay != null && isSlow(brokerId) && delay.isMarkedForReads;
  }

  /** Returns whether a slow broker's delay has stayed high for twice the repair delay. */
  boolean isPersistentlySlow(int brokerId) {
    BrokerDelay delay = delays.get(brokerId);
    return delay != null
        && isSlow(brokerId)
        && delay.highSinceMs <= loop.getMonotonicMs() - 2L * settings.planner().repairDelayMs();
  }

  /** Returns whether most brokers have long appeared slow, which suggests that this one is. */
  boolean isControllerSuspect() {
    return hasLasted(medianHighSinceMs, RECOVERY_INTERVALS);
  }

  /** A broker of another release may not report its slow reads. */
  private boolean areOtherReadSpeedsNormal(BrokerDelay slowDelay) {
    long normalCount =
        delays.values().stream()
            .filter(delay -> delay.readSpeed == ReadSpeed.READ_SPEED_NORMAL)
            .filter(delay -> delay.release.equals(slowDelay.release))
            .count();
    return normalCount > 0 && normalCount == delays.size() - 1;
  }

  private void markSlow(int brokerId, BrokerDelay delay) {
    if (!isSlow(brokerId)) {
      long slowCount = delays.keySet().stream().filter(this::isSlow).count();
      if (slowCount >= Math.max(1, delays.size() / BROKERS_PER_SLOW_BROKER)) {
        return;
      }
      LOGGER.warn(
          "Broker {} is slow: its delay is {} ms and the median is {} ms{}",
          brokerId,
          Math.round(delay.averageMs),
          Math.round(medianDelayMs),
          delay.slowReadsSinceMs == NEVER ? "" : ", and its reads are slow");
    }
    delay.slowUntilMs =
        loop.getMonotonicMs() + (long) RECOVERY_INTERVALS * settings.heartbeatIntervalMs();
  }

  private double getMinHighDelayMs() {
    return settings.heartbeatIntervalMs() / 2.0;
  }

  private boolean hasLasted(long sinceMs, int intervalCount) {
    return sinceMs <= loop.getMonotonicMs() - (long) intervalCount * settings.heartbeatIntervalMs();
  }
}
