package dev.tiller.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@link LowLevelClient#commit} does to the key's state. */
public final class StateChange {
  /** Leaves the state as it is. */
  public static final StateChange KEEP = new StateChange(false, null);

  /** Deletes the state. */
  public static final StateChange DELETE = new StateChange(true, null);

  private final boolean deletion;
  private final byte @Nullable [] newState;

  private StateChange(boolean deletion, byte @Nullable [] newState) {
    this.deletion = deletion;
    this.newState = newState;
  }

  /** Replaces the state. The array is copied when the commit is called. */
  public static StateChange set(byte[] newState) {
    return new StateChange(false, Objects.requireNonNull(newState, "newState"));
  }

  /** Returns whether this is {@link #DELETE}. */
  public boolean isDeletion() {
    return deletion;
  }

  /** Returns the array that was passed to {@link #set}, or null. */
  public byte @Nullable [] getNewState() {
    return newState;
  }
}
