package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The names and limits of topics. A topic has a queue ID, so a message names it by its route key.
 * Its <em>catalog name</em> is its name with a suffix that no queue's name can have. The same
 * prefixes thus grant rights on both, and the same lookups and caches resolve both.
 */
public final class Topics {
  /** Names the feature in the refusal of a cluster with a lower feature level. */
  public static final String FEATURE = "a topic";

  public static final int MAX_SUBSCRIPTION_COUNT = 100;
  public static final int MAX_FILTER_HEADER_COUNT = 16;

  /** The names and values of one subscription's filter together. */
  public static final int MAX_FILTER_BYTES = 1024;

  public static final int MAX_PAGE_SIZE = 1000;

  /** The copies that one send or commit can cause: those of a commit with the most outputs. */
  public static final int MAX_COPIES_PER_REQUEST =
      Limits.MAX_OUTPUTS_PER_COMMIT * MAX_SUBSCRIPTION_COUNT;

  /** A producer's batch has at most this many messages, so that its copies fit every broker. */
  public static final int MAX_BATCH_MESSAGE_COUNT = 256;

  private static final String SUFFIX = "#topic";

  private Topics() {}

  public static String toCatalogName(String topicName) {
    return topicName + SUFFIX;
  }

  public static boolean isTopic(String catalogName) {
    return catalogName.endsWith(SUFFIX);
  }

  /** Returns the name of a topic or queue as users know it. */
  public static String removeSuffix(String catalogName) {
    return isTopic(catalogName)
        ? catalogName.substring(0, catalogName.length() - SUFFIX.length())
        : catalogName;
  }

  /** Returns {@code queue "NAME"} or {@code topic "NAME"}, for an error message. */
  public static String describeName(String catalogName) {
    return getKind(catalogName) + " \"" + removeSuffix(catalogName) + "\"";
  }

  /** Checks the catalog name of a queue or topic. */
  public static @Nullable Failure checkCatalogName(String catalogName) {
    return Validation.checkName(getKind(catalogName), removeSuffix(catalogName));
  }

  private static String getKind(String catalogName) {
    return isTopic(catalogName) ? "topic" : "queue";
  }
}
