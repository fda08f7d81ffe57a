package dev.tiller.queue.admin;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ResolveKey;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.List;

/** Lets an operator retry or discard the message that blocks a key. */
public final class KeyResolver {
  private final KeyTable keys;
  private final KeyEditor editor;
  private final MessageReader reader;

  /** Creates a resolver. */
  public KeyResolver(ShardRuntime runtime, KeyTable keys, KeyEditor editor) {
    this.keys = keys;
    this.editor = editor;
    reader = new MessageReader(runtime.store);
  }

  void resolveKey(AdminCall call, ResolveKey request) {
    Operation operation = new Operation();
    KeyEntry entry = keys.acquireKey(call.getRouteKey(), request.getKey(), operation);
    operation.start(
        () ->
            reader.readMessages(
                entry,
                0,
                (int) Math.min(1, entry.getMessageCount()),
                messages -> {
                  resolveHead(call, request, entry, messages);
                  keys.releaseKey(entry);
                }));
  }

  private void resolveHead(
      AdminCall call, ResolveKey request, KeyEntry entry, List<StoredMessage> messages) {
    if (messages.isEmpty() || messages.get(0).getArrivalNumber() != request.getHeadNumber()) {
      call.fail(
          FailureCode.CONFLICT,
          "the key's first message has changed since head_reference was read");
    } else if (!entry.isParked() && entry.getRetryAtMs() == 0) {
      call.fail(FailureCode.CONFLICT, "the key is neither parked nor in backoff");
    } else {
      call.logQueueChange(request.getDiscard() ? "discard_message" : "retry_message", request);
      if (request.getDiscard()) {
        editor.discardMessages(entry, messages);
      } else {
        editor.clearFailures(entry);
      }
      call.respond();
    }
  }
}
