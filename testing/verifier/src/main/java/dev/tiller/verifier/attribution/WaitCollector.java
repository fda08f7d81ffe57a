package dev.tiller.verifier.attribution;

import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.protocol.wire.WaitReport;
import dev.tiller.verifier.attribution.Samples.IncidentCount;
import dev.tiller.verifier.attribution.Samples.Leadership;
import dev.tiller.verifier.attribution.Samples.LoopUsage;
import dev.tiller.verifier.attribution.Samples.WaitInterval;
import dev.tiller.verifier.time.RunClock;
import dev.tiller.verifier.workload.Schedule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/** Turns the wait reports of one part's clients, and of the brokers, into samples. Thread-safe. */
public final class WaitCollector {
  /** The wait from which a loop counts as paused, and a flush as slow. */
  private static final int INCIDENT_WAIT_MS = 100;

  private static final Map<Wait.Stage, String> INCIDENT_NAMES =
      Map.of(
          Wait.Stage.LOOP,
          "broker_pause",
          Wait.Stage.CLIENT_LOOP,
          "client_pause",
          Wait.Stage.FLUSH,
          "slow_flush");

  /** A broker, or the part. */
  private record Source(boolean broker, int id) {}

  private record InStep<T>(int stepIndex, T key) {}

  private final Schedule schedule;
  private final RunClock clock;
  private final Source part;
  private final WaitTimeline clientWaits;
  private final WaitTimeline brokerWaits;
  private final List<Leadership> leaderships = new ArrayList<>();
  private final Map<InStep<String>, Long> incidentCounts = new LinkedHashMap<>();
  private final Map<InStep<Source>, UsageTotals> usageTotals = new LinkedHashMap<>();
  private final Map<Map.Entry<Source, Wait.Stage>, Long> incidentEndsMs = new HashMap<>();
  private final AtomicLongArray maxSchedulingDelaysUs;

  public WaitCollector(Schedule schedule, RunClock clock, int partIndex) {
    this.schedule = schedule;
    this.clock = clock;
    part = new Source(false, partIndex);
    clientWaits = new WaitTimeline(schedule);
    brokerWaits = new WaitTimeline(schedule);
    maxSchedulingDelaysUs = new AtomicLongArray(schedule.steps().size());
  }

  /** Records that the generator, which is one thread, made a scheduled send. */
  public void recordSend(long scheduledUs, long nowUs) {
    int stepIndex = schedule.findStep(scheduledUs);
    if (stepIndex >= 0 && nowUs - scheduledUs > maxSchedulingDelaysUs.get(stepIndex)) {
      maxSchedulingDelaysUs.set(stepIndex, nowUs - scheduledUs);
    }
  }

  /** Adds a client's wait that was sampled {@code timeMs} after the start of the run. */
  public synchronized void addClientWait(int partIndex, Wait wait, long timeMs) {
    addWait(new Source(false, partIndex), wait, timeMs);
  }

  synchronized void addClientReport(int clientIndex, WaitReport previous, WaitReport report) {
    addReport(part, clientIndex, previous, report);
  }

  synchronized void addBrokerReport(int brokerId, WaitReport previous, WaitReport report) {
    addReport(new Source(true, brokerId), 0, previous, report);
    Set<Integer> previousShardIds = new HashSet<>(previous.getLedShardIdsList());
    for (int shardId : report.getLedShardIdsList()) {
      if (!previousShardIds.contains(shardId)) {
        leaderships.add(
            new Leadership(shardId, brokerId, (int) (clock.getElapsedUs() / 100_000 * 100)));
      }
    }
    for (Incident incident : report.getIncidentsList()) {
      countIncident(
          incident.getKind() == Incident.Kind.REFUSED_SPLIT
              ? "refused_split of shard " + incident.getShardId() + ": " + incident.getDetail()
              : Cause.formatName(incident.getKind()),
          clock.toElapsedMs(incident.getTimeMs()));
    }
  }

  public synchronized Samples createSamples(SampleLimits limits) {
    List<WaitInterval> waits = new ArrayList<>(clientWaits.listIntervals(limits.clientWaitCount()));
    waits.addAll(brokerWaits.listIntervals(limits.brokerWaitCount()));
    List<IncidentCount> incidents = new ArrayList<>();
    incidentCounts.forEach(
        (name, count) -> incidents.add(new IncidentCount(name.stepIndex, name.key, count)));
    List<LoopUsage> loops = new ArrayList<>();
    usageTotals.forEach(
        (source, totals) -> {
          Long delayMs =
              source.key.broker ? null : maxSchedulingDelaysUs.get(source.stepIndex) / 1000;
          loops.add(
              new LoopUsage(
                  source.stepIndex, source.key.broker, totals.createUsage(source.key.id, delayMs)));
        });
    return new Samples(List.of(), List.of(), waits, List.copyOf(leaderships), incidents, loops);
  }

  private void addReport(Source source, int clientIndex, WaitReport previous, WaitReport report) {
    report
        .getWaitsList()
        .forEach(wait -> addWait(source, wait, clock.toElapsedMs(wait.getTimeMs())));
    updateUsage(
        source,
        clock.getElapsedUs() / 1000,
        totals -> totals.addLoopTimes(clientIndex, previous.getLoopsList(), report.getLoopsList()));
  }

  private void addWait(Source source, Wait wait, long timeMs) {
    if (timeMs < 0) {
      return;
    }
    (source.broker ? brokerWaits : clientWaits).addWait(source.id, wait, (int) timeMs);
    long startMs = timeMs - wait.getDurationMs();
    if (wait.getStage() == Wait.Stage.LOOP || wait.getStage() == Wait.Stage.CLIENT_LOOP) {
      updateUsage(source, startMs, totals -> totals.recordLag(wait.getDurationMs()));
    }
    String incidentName = INCIDENT_NAMES.get(wait.getStage());
    if (incidentName != null && wait.getDurationMs() >= INCIDENT_WAIT_MS) {
      // Several loops and windows report the same pause or flush.
      Long previousEndMs = incidentEndsMs.put(Map.entry(source, wait.getStage()), timeMs);
      if (previousEndMs == null || previousEndMs < startMs) {
        countIncident(incidentName, startMs);
      }
    }
  }

  private void updateUsage(Source source, long timeMs, Consumer<UsageTotals> update) {
    int stepIndex = schedule.findStep(1000 * timeMs);
    if (stepIndex >= 0) {
      update.accept(
          usageTotals.computeIfAbsent(
              new InStep<>(stepIndex, source), unused -> new UsageTotals()));
    }
  }

  private void countIncident(String name, long timeMs) {
    int stepIndex = schedule.findStep(1000 * timeMs);
    if (stepIndex >= 0) {
      incidentCounts.merge(new InStep<>(stepIndex, name), 1L, Long::sum);
    }
  }
}
