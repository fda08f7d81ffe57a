package dev.tiller.cli.queue;

import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes of a file's queues so that no state between two of them deletes a message that
 * both the old and the new settings keep. A command can stop in any such state.
 *
 * <ol>
 *   <li>An entry is one write, so a TTL never applies without the entry's dead-letter queue.
 *   <li>A dead-letter queue is written before the queues that name it.
 *   <li>A write that makes a queue delete sooner comes last, when no queue names it by mistake.
 * </ol>
 */
final class QueueWriteOrder {
  record Write(String queue, QueueOptions options) {}

  private QueueWriteOrder() {}

  /** Takes the file's entries and, of those queues, the ones that exist. */
  static List<Write> orderWrites(
      Map<String, QueueOptions> entries, Map<String, QueueInfo> existingQueues) {
    List<Write> writes = new ArrayList<>();
    List<Write> deletingWrites = new ArrayList<>();
    Set<String> visitedQueues = new HashSet<>();
    Set<String> createdQueues = new HashSet<>(existingQueues.keySet());
    for (String first : entries.keySet()) {
      List<Write> chain = new ArrayList<>();
      String name = first;
      while (entries.containsKey(name) && visitedQueues.add(name)) {
        QueueOptions options = Objects.requireNonNull(entries.get(name));
        chain.add(new Write(name, options));
        name = findDeadLetterQueue(existingQueues.get(name), options);
      }
      if (!chain.isEmpty() && entries.containsKey(name) && createdQueues.add(name)) {
        // The chain is a cycle. With default settings, its first queue deletes nothing.
        writes.add(new Write(name, QueueOptions.DEFAULT));
      }
      for (int index = chain.size() - 1; index >= 0; index--) {
        Write write = chain.get(index);
        boolean isDeleting = deletesSooner(existingQueues.get(write.queue()), write.options());
        (isDeleting ? deletingWrites : writes).add(write);
        createdQueues.add(write.queue());
      }
    }
    writes.addAll(deletingWrites);
    return writes;
  }

  /** Returns the dead-letter queue after the write, or the empty string. */
  private static String findDeadLetterQueue(@Nullable QueueInfo current, QueueOptions options) {
    if (options.deadLetterQueue() != null) {
      return options.deadLetterQueue();
    }
    return current == null ? "" : Objects.requireNonNullElse(current.deadLetterQueue(), "");
  }

  private static boolean deletesSooner(@Nullable QueueInfo current, QueueOptions options) {
    if (current == null || !findDeadLetterQueue(current, options).isEmpty()) {
      return false;
    }
    Duration ttl = Objects.requireNonNullElse(options.messageTtl(), current.messageTtl());
    return current.deadLetterQueue() != null
        || (!ttl.isZero()
            && (current.messageTtl().isZero() || ttl.compareTo(current.messageTtl()) < 0));
  }
}
