package dev.tiller.cli.queue;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The mutually exclusive options that select the keys whose first message is retried or discarded.
 */
final class HeadSelection {
  @Option(
      names = {"-k", "--key"},
      paramLabel = "KEY",
      description = "The first message of this key.")
  private @Nullable String key;

  @Option(
      names = "--message",
      paramLabel = "ID",
      description = "This message, from 'tiller queue keys --stuck'. It may be unkeyed.")
  private @Nullable String messageId;

  @Option(
      names = "--all",
      description = "The first message of every parked key, up to 10,000 per run.")
  private boolean allParked;

  /** Applies {@code action} to each selected head reference, and returns their number. */
  int applyAction(
      MessageAdmin admin,
      String queue,
      Consumer<List<KeyInfo>> confirmation,
      Function<String, CompletableFuture<Void>> action) {
    List<KeyInfo> keys = findKeys(admin, queue);
    confirmation.accept(keys);
    keys.stream().map(KeyInfo::headReference).map(action).toList().forEach(CompletableFuture::join);
    return keys.size();
  }

  private List<KeyInfo> findKeys(MessageAdmin admin, String queue) {
    if (key != null) {
      KeyInfo info = admin.describeKey(queue, key).join();
      if (info.status() != KeyInfo.Status.PARKED && info.status() != KeyInfo.Status.BACKOFF) {
        throw new TillerException(
            ErrorCode.CONFLICT, "key " + key + " is " + info.status() + ", not PARKED or BACKOFF");
      }
      return List.of(info);
    }
    if (allParked) {
      return admin
          .findStuckKeys(
              queue, info -> info.status() == KeyInfo.Status.PARKED, MessageAdmin.MAX_RESULT_COUNT)
          .join();
    }
    List<KeyInfo> keys =
        admin.findStuckKeys(queue, info -> info.headMessageId().equals(messageId), 1).join();
    if (keys.isEmpty()) {
      throw new TillerException(
          ErrorCode.NOT_FOUND,
          "message " + messageId + " is not the first message of a stuck key in queue " + queue);
    }
    return keys;
  }
}
