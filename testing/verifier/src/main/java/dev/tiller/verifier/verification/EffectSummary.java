package dev.tiller.verifier.verification;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;

/**
 * A bounded, mergeable summary of operations: the multiset of written items minus read items. In a
 * correct run, the summaries of all threads and processes add up to nothing. Not thread-safe.
 */
public final class EffectSummary {
  static final int MAX_EXAMPLE_COUNT = 20;

  /** An uncertain operation beyond this count is treated as if it had not taken effect. */
  private static final int MAX_UNCERTAIN_OPERATIONS = 2000;

  @JsonProperty final ItemSketch sketch;
  @JsonProperty final List<Operation> uncertainOperations = new ArrayList<>();
  @JsonProperty final List<Item> reorderedExamples = new ArrayList<>();
  @JsonProperty long uncertainCount;
  @JsonProperty long reorderedCount;

  /** Written minus read messages, which bounds the damage if the sketch cannot be decoded. */
  @JsonProperty long unreadMessageCount;

  @JsonCreator
  public EffectSummary(@JsonProperty("sketch") ItemSketch sketch) {
    this.sketch = sketch;
  }

  /** Records an operation that was reported to have taken effect. */
  public void recordOperation(Operation operation) {
    for (Item item : operation.reads()) {
      sketch.remove(item);
      unreadMessageCount -= item.representsState() ? 0 : 1;
    }
    for (Item item : operation.writes()) {
      sketch.add(item);
      unreadMessageCount += item.representsState() ? 0 : 1;
    }
  }

  /** Records an operation that took effect either entirely or not at all. */
  public void recordUncertainOperation(Operation operation) {
    if (uncertainCount++ < MAX_UNCERTAIN_OPERATIONS) {
      uncertainOperations.add(operation);
    }
  }

  /** Records that {@code message} was committed after a later message of its source. */
  public void recordReordering(Item message) {
    if (reorderedCount++ < MAX_EXAMPLE_COUNT) {
      reorderedExamples.add(message);
    }
  }

  public void addAll(EffectSummary other) {
    sketch.addAll(other.sketch);
    uncertainOperations.addAll(other.uncertainOperations);
    reorderedExamples.addAll(other.reorderedExamples);
    uncertainCount += other.uncertainCount;
    reorderedCount += other.reorderedCount;
    unreadMessageCount += other.unreadMessageCount;
  }
}
