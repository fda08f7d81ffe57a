package dev.tiller.raft;

/** Always-on checks that allocate nothing unless they fail. */
final class Invariants {
  private Invariants() {}

  /** Throws unless {@code lower <= upper}; the names describe the two values. */
  static void checkOrder(String lowerName, long lower, String upperName, long upper) {
    if (lower > upper) {
      throw new IllegalStateException(
          lowerName + " " + lower + " exceeds " + upperName + " " + upper);
    }
  }
}
