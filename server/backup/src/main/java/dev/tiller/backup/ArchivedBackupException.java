package dev.tiller.backup;

/** A file is in a storage class from which the operator must retrieve it first. */
public final class ArchivedBackupException extends InvalidBackupException {
  private static final long serialVersionUID = 1;

  public ArchivedBackupException(String message) {
    super(message);
  }
}
