package dev.tiller.sqs;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.gateway.api.OperationMemory;
import dev.tiller.gateway.json.JsonOutput;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The entries and the reply that all batch actions share. */
final class Batches {
  static final int MAX_ENTRY_COUNT = 10;

  private static final Pattern ENTRY_ID = Pattern.compile("[A-Za-z0-9_-]{1,80}");

  private Batches() {}

  /** Returns the request's entries, which have valid IDs, and reserves memory for them. */
  static List<Parameters> parseEntries(SqsRequest request) {
    List<Parameters> entries =
        request.parameters().allowOnly("QueueUrl", "Entries").getObjects("Entries");
    if (entries.isEmpty()) {
      throw SqsError.EMPTY_BATCH_REQUEST.createException("Entries must not be empty");
    }
    if (entries.size() > MAX_ENTRY_COUNT) {
      throw SqsError.TOO_MANY_ENTRIES.createException(
          "Entries has %d elements but the limit is %d", entries.size(), MAX_ENTRY_COUNT);
    }
    Set<String> ids = new HashSet<>();
    for (Parameters entry : entries) {
      String id = entry.getText("Id");
      if (!ENTRY_ID.matcher(id).matches()) {
        throw SqsError.INVALID_BATCH_ENTRY_ID.createException(
            "Id must have 1 to 80 characters from A-Z a-z 0-9 _ - but is \"%s\"", id);
      }
      if (!ids.add(id)) {
        throw SqsError.BATCH_ENTRY_IDS_NOT_DISTINCT.createException("Id \"%s\" is repeated", id);
      }
    }
    OperationMemory.reserveOperations(request.http(), entries.size());
    return entries;
  }

  /** Runs {@code starter}, and reports the refusal of its entry through the future. */
  static <T> CompletableFuture<T> catchRefusal(Supplier<CompletableFuture<T>> starter) {
    try {
      return starter.get();
    } catch (SqsException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /**
   * Returns the reply once every entry has its result. A transient failure of any entry fails the
   * request: an SDK repeats that with the same invocation ID, but never a failed entry.
   */
  static CompletableFuture<ObjectNode> collectReply(
      List<Parameters> entries, List<CompletableFuture<ObjectNode>> results) {
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .handle((unused, failure) -> formatReply(entries, results));
  }

  private static ObjectNode formatReply(
      List<Parameters> entries, List<CompletableFuture<ObjectNode>> results) {
    ObjectNode reply = JsonOutput.createObject();
    ArrayNode successful = reply.putArray("Successful");
    ArrayNode failed = reply.putArray("Failed");
    SqsException requestFailure = null;
    boolean mayHaveEffect = false;
    for (int index = 0; index < entries.size(); index++) {
      String id = entries.get(index).getText("Id");
      try {
        successful.add(results.get(index).join().put("Id", id));
        mayHaveEffect = true;
      } catch (CompletionException failure) {
        SqsException cause = SqsException.fromFailure(failure);
        mayHaveEffect |= cause.getError() == SqsError.INTERNAL_FAILURE;
        if (cause.getError().isEntryError()) {
          failed
              .addObject()
              .put("Id", id)
              .put("SenderFault", true)
              .put("Code", cause.getError().getQueryCode())
              .put("Message", cause.getMessage());
        } else {
          requestFailure = cause;
        }
      }
    }
    if (requestFailure != null) {
      throw mayHaveEffect
          ? SqsError.INTERNAL_FAILURE.createException(
              "some entries may have taken effect, and another failed: %s",
              requestFailure.getMessage())
          : requestFailure;
    }
    return reply;
  }
}
