package dev.tiller.verifier.recording;

import dev.tiller.verifier.attribution.Attribution;
import dev.tiller.verifier.attribution.Attributor;
import dev.tiller.verifier.attribution.DeliveryTrace;
import dev.tiller.verifier.attribution.SampleLimits;
import dev.tiller.verifier.attribution.Samples;
import dev.tiller.verifier.attribution.TraceSampler;
import dev.tiller.verifier.attribution.WaitCollector;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.MessageHeader;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.measurement.Recorder;
import dev.tiller.verifier.measurement.StallTracker;
import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.recording.RecordedEvent.ClientWaited;
import dev.tiller.verifier.recording.RecordedEvent.CommitCompleted;
import dev.tiller.verifier.recording.RecordedEvent.CommitInvoked;
import dev.tiller.verifier.recording.RecordedEvent.Delivered;
import dev.tiller.verifier.recording.RecordedEvent.SendCompleted;
import dev.tiller.verifier.recording.RecordedEvent.SendInvoked;
import dev.tiller.verifier.recording.RecordedEvent.Traced;
import dev.tiller.verifier.time.RunClock;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives rates, latencies and stalls from the events of a history, given in time order. */
final class HistoryMeasurements {
  private final long startNanos;
  private final LoadPlan load;
  private final Workload workload;
  private final WaitCollector clientWaits;
  private final Recorder recorder;
  private final List<StallTracker> stallTrackers;
  private final Map<Long, Delivered> unansweredDeliveries = new HashMap<>();
  private final Map<Long, DeliveryTrace> unansweredTraces = new HashMap<>();
  private final LongSet deliveredMessageIds = new LongOpenHashSet();
  private long redeliveryCount;

  HistoryMeasurements(RecordingPlan plan) {
    startNanos = plan.startNanos();
    load = plan.getLoad();
    workload = load.workload();
    clientWaits = new WaitCollector(load.schedule(), new RunClock(), 0);
    recorder = new Recorder(plan.getLoad().schedule());
    int queueCount = workload.queues().count();
    stallTrackers = workload.stages().stream().map(stage -> new StallTracker(queueCount)).toList();
  }

  /** An operation counts as unknown from its invocation until it has a definite answer. */
  void addEvent(RecordedEvent event, long timeNanos) {
    long timeUs = (timeNanos - startNanos) / 1000;
    if (event instanceof SendInvoked || event instanceof CommitInvoked) {
      recorder.addEvents(Event.UNKNOWN_OUTCOME, 1);
    } else if (event instanceof Delivered delivery) {
      unansweredDeliveries.put(delivery.deliveryId(), delivery);
      redeliveryCount += deliveredMessageIds.add(delivery.message().number()) ? 0 : 1;
    } else if (event instanceof Traced traced) {
      unansweredTraces.put(traced.deliveryId(), traced.trace());
    } else if (event instanceof ClientWaited waited) {
      clientWaits.addClientWait(waited.partIndex(), waited.sample(), waited.timeMs());
    } else if (event instanceof SendCompleted send) {
      countAnswer(send.answer(), Event.REFUSED_SEND);
      if (send.answer() == Answer.SUCCEEDED) {
        recorder.recordSavedSend(timeUs);
      }
    } else if (event instanceof CommitCompleted commit) {
      countAnswer(commit.answer(), Event.REJECTED_COMMIT);
      Delivered delivery = Objects.requireNonNull(unansweredDeliveries.remove(commit.deliveryId()));
      DeliveryTrace trace = unansweredTraces.remove(commit.deliveryId());
      if (commit.answer() == Answer.SUCCEEDED) {
        recordCommit(delivery, trace, timeUs);
      }
    }
  }

  long getRedeliveryCount() {
    return redeliveryCount;
  }

  Measurements createSnapshot() {
    return recorder.createSnapshot();
  }

  Attribution computeAttribution(Samples brokerSamples) {
    SampleLimits limits = SampleLimits.WHOLE_RUN;
    Samples traces = TraceSampler.mergeSamplers(List.of(recorder.getTraces()), limits);
    Samples samples =
        Samples.concatenate(List.of(traces, clientWaits.createSamples(limits), brokerSamples));
    return new Attributor(load.schedule(), samples).attributeStep(0);
  }

  private void countAnswer(Answer answer, Event refusal) {
    recorder.addEvents(Event.UNKNOWN_OUTCOME, answer == Answer.UNKNOWN ? 0 : -1);
    recorder.addEvents(refusal, answer == Answer.REFUSED ? 1 : 0);
  }

  /** The histories of release 0.1.0 have no traces. */
  private void recordCommit(Delivered delivery, @Nullable DeliveryTrace trace, long timeUs) {
    long address = delivery.message().address();
    int stageIndex = Item.decodeStage(address);
    recorder.recordCommit(timeUs);
    StallTracker.Listener stallListener =
        trace == null
            ? recorder
            : recorder.createStallListener(
                trace, load.formatQueueName(stageIndex, Item.decodeQueue(address)));
    stallTrackers
        .get(stageIndex)
        .recordCommit(Item.decodeQueue(address), delivery.committableUs(), timeUs, stallListener);
    if (delivery.scheduledUs() != MessageHeader.BACKLOG
        && workload.stages().get(stageIndex).outputs() == 0) {
      recorder.recordLatency(delivery.scheduledUs(), timeUs);
      if (trace != null) {
        recorder.getTraces().recordLatency(trace, delivery.scheduledUs(), timeUs);
      }
    }
  }
}
