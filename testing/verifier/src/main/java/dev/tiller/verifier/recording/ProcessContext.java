package dev.tiller.verifier.recording;

import dev.tiller.client.TillerClient;
import dev.tiller.verifier.attribution.MessageTrace;
import dev.tiller.verifier.load.MessageFactory.IdentifiedMessage;
import dev.tiller.verifier.load.MessageHeader;
import dev.tiller.verifier.load.RunContext;
import dev.tiller.verifier.verification.Item;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * What the producers or workers of one client process share. Thread-safe.
 *
 * @param partIndex identifies the process in the attribution: producers first, then workers
 * @param lastId counts within a range that no other process of the recording uses
 */
record ProcessContext(
    RecordingPlan plan,
    RunContext run,
    TillerClient client,
    HistoryWriter history,
    int partIndex,
    AtomicLong lastId) {
  long allocateId() {
    return lastId.incrementAndGet();
  }

  /** Returns the address of a random key in the queue at {@code trafficPosition}. */
  long drawAddress(int stageIndex, double trafficPosition, RandomGenerator random) {
    int queue = run.traffic().findQueue(trafficPosition);
    return Item.encodeAddress(stageIndex, queue, run.traffic().drawKey(queue, random));
  }

  /** Creates the message of a send. */
  IdentifiedMessage createMessage(
      long address, long scheduledUs, boolean backPressured, RandomGenerator random) {
    int nowMs = (int) (plan.computeElapsedUs() / 1000);
    return createMessage(
        address,
        scheduledUs,
        MessageTrace.ofSend(partIndex, scheduledUs, nowMs, backPressured),
        random);
  }

  /** Creates a message with a new ID, so that every attempt's outputs are distinguishable. */
  IdentifiedMessage createMessage(
      long address, long scheduledUs, MessageTrace trace, RandomGenerator random) {
    int createdMs = (int) (plan.computeElapsedUs() / 1000);
    MessageHeader header = new MessageHeader(allocateId(), scheduledUs, createdMs, 0, 0);
    return run.messages().createMessage(address, header, trace, random);
  }
}
