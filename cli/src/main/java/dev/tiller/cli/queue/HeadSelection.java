package dev.tiller.cli.queue;

import com.google.common.collect.Lists;
import dev.tiller.cli.common.AttachedValueParser;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.Page;
import dev.tiller.gateway.api.BulkResult;
import java.util.ArrayList;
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
  private static final int MAX_CONCURRENT_REQUESTS = 1000;

  @Option(
      names = {"-k", "--key"},
      preprocessor = AttachedValueParser.class,
      converter = AttachedValueParser.class,
      paramLabel = "KEY",
      description = "The first message of this key.")
  private @Nullable String key;

  @Option(
      names = "--message",
      paramLabel = "ID",
      description = "This message, from 'tiller queue keys --stuck'. It may be unkeyed.")
  private @Nullable String messageId;

  @Option(names = "--all", description = "The first message of every parked key.")
  private boolean allParked;

  /**
   * Applies {@code action} to each selected head reference. With {@code --all}, it skips the keys
   * that change meanwhile.
   *
   * @param confirmation receives a description of the selected messages
   */
  BulkResult applyAction(
      MessageAdmin admin,
      String queue,
      Consumer<String> confirmation,
      Function<String, CompletableFuture<Void>> action) {
    if (!allParked) {
      KeyInfo info = findKey(admin, queue);
      confirmation.accept("message " + info.headMessageId());
      action.apply(info.headReference()).join();
      return new BulkResult(1, 0, null);
    }
    List<String> headReferences = listParkedHeads(admin, queue);
    confirmation.accept(headReferences.size() + " messages");
    BulkResult result = BulkResult.EMPTY;
    for (List<String> batch : Lists.partition(headReferences, MAX_CONCURRENT_REQUESTS)) {
      result = result.addResult(BulkResult.applyAction(batch, action).join());
      TillerException failure = result.getOverallFailure();
      if (failure != null) {
        throw failure;
      }
    }
    return result;
  }

  private static List<String> listParkedHeads(MessageAdmin admin, String queue) {
    List<String> headReferences = new ArrayList<>();
    String cursor = null;
    do {
      Page<KeyInfo> page =
          admin.listKeyPage(queue, true, cursor, MessageAdmin.MAX_RESULT_COUNT).join();
      page.items().stream()
          .filter(info -> info.status() == KeyInfo.Status.PARKED)
          .forEach(info -> headReferences.add(info.headReference()));
      cursor = page.nextCursor();
    } while (cursor != null);
    return headReferences;
  }

  private KeyInfo findKey(MessageAdmin admin, String queue) {
    if (key != null) {
      KeyInfo info = admin.describeKey(queue, key).join();
      if (info.failedAttempts() == 0) {
        throw new TillerException(
            ErrorCode.CONFLICT,
            "key " + key + " is " + info.status() + " and has no failed attempt");
      }
      return info;
    }
    List<KeyInfo> keys =
        admin.findStuckKeys(queue, info -> info.headMessageId().equals(messageId), 1).join();
    if (keys.isEmpty()) {
      throw new TillerException(
          ErrorCode.NOT_FOUND,
          "message " + messageId + " is not the first message of a stuck key in queue " + queue);
    }
    return keys.get(0);
  }
}
