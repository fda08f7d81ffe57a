package dev.tiller.client.proxy.spi;

import dev.tiller.client.IdempotentReceipt;
import java.util.Map;

/**
 * The cause of a limit's refusal of an idempotent send, whose shard has looked up every message. No
 * earlier call has stored any but the duplicates yet; one that is still in transit may do so later.
 */
public final class MessageRefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Map<Integer, IdempotentReceipt> duplicatesByIndex;

  /** Creates the cause. */
  public MessageRefusalException(Map<Integer, IdempotentReceipt> duplicatesByIndex) {
    super("the shard has refused the messages that are no duplicates", null, false, false);
    this.duplicatesByIndex = Map.copyOf(duplicatesByIndex);
  }

  public Map<Integer, IdempotentReceipt> getDuplicatesByIndex() {
    return duplicatesByIndex;
  }
}
