package dev.tiller.backup;

import java.io.IOException;

/** A backup is missing, incomplete, damaged or too new, so a retry cannot read it either. */
public class InvalidBackupException extends IOException {
  private static final long serialVersionUID = 1;

  public InvalidBackupException(String message) {
    super(message);
  }
}
