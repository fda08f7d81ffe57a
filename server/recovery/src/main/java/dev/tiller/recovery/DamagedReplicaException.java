package dev.tiller.recovery;

import java.io.IOException;

/** A chosen replica has turned out to be unreadable. The next plan does not use it. */
public final class DamagedReplicaException extends IOException {
  private static final long serialVersionUID = 1L;

  DamagedReplicaException(String message, Throwable cause) {
    super(message, cause);
  }
}
