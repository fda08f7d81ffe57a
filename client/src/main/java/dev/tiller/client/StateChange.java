package dev.tiller.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@link LowLevelClient#commit} does to the key's state. */
public final class StateChange {
  /** Leaves the state as it is. */
  public static final StateChange KEEP = new StateChange(false, null, false);

  /** Deletes the state. */
  public static final StateChange DELETE = new StateChange(true, null, false);

  private final boolean deletion;
  private final byte @Nullable [] newState;
  private final boolean chained;

  private StateChange(boolean deletion, byte @Nullable [] newState, boolean chained) {
    this.chained = chained;
    this.deletion = deletion;
    this.newState = newState;
  }

  /** Replaces the state. The array is copied when the commit is called. */
  public static StateChange set(byte[] newState) {
    return new StateChange(false, Objects.requireNonNull(newState, "newState"), false);
  }

  /**
   * Declares that the change was computed from the state that the key's previous message left, not
   * from {@link Delivery#state}. It matters only if a receive returns several messages of one key.
   */
  public StateChange asChained() {
    return new StateChange(deletion, newState, true);
  }

  /** Returns whether this is a result of {@link #asChained}. */
  public boolean isChained() {
    return chained;
  }

  /** Returns whether the state is deleted. */
  public boolean isDeletion() {
    return deletion;
  }

  /** Returns the array that was passed to {@link #set}, or null. */
  public byte @Nullable [] getNewState() {
    return newState;
  }
}
