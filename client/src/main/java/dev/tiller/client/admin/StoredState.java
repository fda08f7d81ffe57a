package dev.tiller.client.admin;

/** A key with its state. */
public final class StoredState {
  private final String key;
  private final byte[] state;

  /** Creates an entry that takes ownership of {@code state}. */
  public StoredState(String key, byte[] state) {
    this.key = key;
    this.state = state;
  }

  /** Returns the ordering key. */
  public String key() {
    return key;
  }

  /** Returns a new copy of the state. */
  public byte[] state() {
    return state.clone();
  }
}
