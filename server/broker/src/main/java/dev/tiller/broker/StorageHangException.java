package dev.tiller.broker;

/** Halts a broker whose storage makes no progress. */
public final class StorageHangException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  StorageHangException(long hangMs) {
    super(
        "the checkpoint store's writes or the disk's reads have made no progress for %d ms; check or replace the disk"
            .formatted(hangMs));
  }
}
