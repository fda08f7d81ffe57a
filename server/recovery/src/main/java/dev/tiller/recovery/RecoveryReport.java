package dev.tiller.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery may lose or repeat, as far as its directories show it.
 *
 * @param missingBrokers the addresses of the members whose directories were not given
 * @param rollbackEvidence what shows that some directories are older copies, or null
 * @param shards those that may lack committed entries
 * @param metadataMayBeBehind the last changes of queues, settings and tokens may be undone
 * @param createdQueues the names given to the queues that only the shards know
 * @param queues those that are not known to be exact, by name
 */
public record RecoveryReport(
    String oldClusterId,
    List<String> missingBrokers,
    List<String> damagedReplicas,
    @Nullable String rollbackEvidence,
    List<LaggingShard> shards,
    boolean metadataMayBeBehind,
    List<String> createdQueues,
    List<AffectedQueue> queues) {

  /**
   * A shard that may lack committed entries.
   *
   * @param directory that of its chosen replica, or null if it has none
   * @param reason a clause whose subject is the shard
   * @param exported it has a newer replica whose rows can only be exported
   */
  public record LaggingShard(
      int shardId, @Nullable String directory, String reason, boolean exported) {}

  /**
   * A queue that is not known to be exact.
   *
   * @param mayRepeat its last messages may be stored twice, or committed again
   * @param upstream a shard that may be behind may have lost outputs of its commits
   * @param downstream it gets outputs, maybe through other queues, of a shard that may be behind
   */
  public record AffectedQueue(
      String name, Loss loss, boolean mayRepeat, boolean upstream, boolean downstream) {}

  /** What a queue may lose of its own messages and states. */
  public enum Loss {
    NONE,
    /** Its last commits, whose messages are delivered again. */
    COMMITS,
    /** Its last messages and commits. */
    RECENT,
    /** Anything, if a lost change of the catalog was its deletion. */
    IF_DELETED,
    /** The messages and states of all keys in some of its shards. */
    WHOLE_SHARD
  }

  /** Returns whether nothing in the directories' history is lost or repeated. */
  public boolean isExact() {
    return shards.isEmpty();
  }
}
