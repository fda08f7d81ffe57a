package dev.tiller.simulator.workload;

import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.verifier.recording.HistoryCheck;
import dev.tiller.verifier.recording.RecordedEvent;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.workload.TrafficModel;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives messages and states their identities, and records what clients see. */
public final class History {
  private final Scheduler scheduler;
  private final HistoryCheck check = new HistoryCheck();
  private final Map<Long, String> brokerMessageIds = new HashMap<>();

  /** For each delivery, how many commits of its key its own commit would complete. */
  private final Map<Long, Integer> stateVersions = new HashMap<>();

  /** For each key, the highest state version that any client has seen. */
  private final Map<Long, Integer> observedVersions = new HashMap<>();

  private long lastId;
  private long eventCount;

  public History(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the descriptions of all violations, once the final states are recorded. */
  public List<String> findViolations() {
    return check.computeVerdict().violations();
  }

  static String formatQueueName(int queueIndex) {
    return "q" + queueIndex;
  }

  static @Nullable String formatKey(long address) {
    int key = Item.decodeKey(address);
    return key == TrafficModel.UNKEYED ? null : Integer.toString(key);
  }

  /** Creates a message whose body is its ID, its distance from the send, and padding. */
  static Message toMessage(Item item) {
    int paddingBytes = (int) (item.number() * item.number() % 7) * 40;
    ByteBuffer body = ByteBuffer.allocate(Long.BYTES + 1 + paddingBytes);
    body.putLong(item.number()).put((byte) item.checksum());
    return Message.of(
        formatQueueName(Item.decodeQueue(item.address())), formatKey(item.address()), body.array());
  }

  static byte[] encodeState(long stateId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(stateId).array();
  }

  static long decodeState(byte @Nullable [] state) {
    return state == null ? RecordedEvent.NO_STATE : ByteBuffer.wrap(state).getLong();
  }

  long getEventCount() {
    return eventCount;
  }

  long allocateId() {
    return ++lastId;
  }

  /** Events are numbered, which orders them exactly even at one instant. */
  void recordEvent(RecordedEvent event) {
    scheduler.writeTrace(() -> "history " + event);
    check.addEvent(event, ++eventCount);
  }

  /** Numbers an event that has a check of its own, and returns the number. */
  long recordStep(String description) {
    long number = ++eventCount;
    scheduler.writeTrace(() -> "history " + number + " " + description);
    return number;
  }

  RecordedEvent.Delivered recordDelivery(ReceivedMessage message, byte @Nullable [] state) {
    String key = message.key();
    long address =
        Item.encodeAddress(
            0,
            Integer.parseInt(message.queue().substring(1)),
            key == null ? TrafficModel.UNKEYED : Integer.parseInt(key));
    ByteBuffer body = ByteBuffer.wrap(message.body());
    Item item = new Item(address, body.getLong(0), body.get(Long.BYTES));
    if (!body.equals(ByteBuffer.wrap(toMessage(item).body()))) {
      scheduler.reportViolation("P1: the body of " + item.formatDescription() + " changed");
    }
    String earlierId = brokerMessageIds.putIfAbsent(item.number(), message.messageId());
    if (earlierId != null && !earlierId.equals(message.messageId())) {
      scheduler.reportViolation(
          "P2: %s has the IDs %s and %s"
              .formatted(item.formatDescription(), earlierId, message.messageId()));
    }
    RecordedEvent.Delivered delivery =
        new RecordedEvent.Delivered(
            allocateId(), item, message.fencingToken(), decodeState(state), 0, 0);
    stateVersions.put(delivery.deliveryId(), getStateVersion(delivery.stateId()) + 1);
    recordEvent(delivery);
    return delivery;
  }

  int getStateVersion(long stateId) {
    return stateVersions.getOrDefault(stateId, 0);
  }

  int getObservedVersion(long address) {
    return observedVersions.getOrDefault(address, 0);
  }

  void recordObservedState(long address, long stateId) {
    observedVersions.merge(address, getStateVersion(stateId), Math::max);
  }
}
