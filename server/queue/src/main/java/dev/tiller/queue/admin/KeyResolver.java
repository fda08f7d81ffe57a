package dev.tiller.queue.admin;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ResolveKey;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Principal;
import dev.tiller.shard.TicketIssuer;
import java.util.List;

/** Lets an operator retry or discard the message that blocks a key. */
public final class KeyResolver implements ShardComponent {
  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final GrowthLimiter growth;
  private final MessageReader reader;
  private final TicketIssuer<Long> tickets;

  /** Creates a resolver. */
  public KeyResolver(ShardRuntime runtime, KeyTable keys, KeyEditor editor, GrowthLimiter growth) {
    this.runtime = runtime;
    this.keys = keys;
    this.editor = editor;
    this.growth = growth;
    reader = new MessageReader(runtime.store);
    tickets = new TicketIssuer<>(runtime.loop, runtime.random);
  }

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    handlers.addAdminHandler(
        BodyCase.RESOLVE_KEY,
        new AdminRequestHandler(
            request ->
                Validation.checkRange(
                    "key size in bytes",
                    request.getResolveKey().getKey().size(),
                    1,
                    Limits.MAX_KEY_BYTES),
            handlers.requireQueueRight(Principal.Right.ADMIN),
            call -> resolveKey(call, call.request.getResolveKey())));
  }

  void resolveKey(AdminCall call, ResolveKey request) {
    Failure failure = tickets.checkTicket(call.ticket, call.getRouteKey());
    if (failure != null) {
      call.failImmediately(failure);
      return;
    }
    DependentTask operation = new DependentTask();
    KeyEntry entry = keys.acquireKey(call.getRouteKey(), request.getKey(), operation);
    operation.start(() -> readHead(call, request, entry));
  }

  private void readHead(AdminCall call, ResolveKey request, KeyEntry entry) {
    long headSequence = entry.getHeadSequence();
    DependentTask write = new DependentTask(runtime.batchGate);
    reader.readMessages(
        entry,
        0,
        (int) Math.min(1, entry.getMessageCount()),
        messages ->
            write.start(
                () -> {
                  if (!runtime.failIfRevoked(call.call)) {
                    resolveHead(
                        call,
                        request,
                        entry,
                        entry.getHeadSequence() == headSequence ? messages : List.of());
                  }
                  keys.releasePurgedKeys(List.of(entry));
                }));
  }

  private void resolveHead(
      AdminCall call, ResolveKey request, KeyEntry entry, List<StoredMessage> messages) {
    Failure failure = tickets.checkTicket(call.ticket, call.getRouteKey());
    if (failure != null) {
      call.failImmediately(failure);
    } else if (messages.isEmpty()
        || messages.get(0).getArrivalNumber() != request.getHeadNumber()) {
      call.failAfterCommit(
          FailureCode.CONFLICT,
          "the key's first message has changed since head_reference was read");
    } else if (entry.getFailureNumber() != request.getFailureNumber()) {
      call.failAfterCommit(
          FailureCode.CONFLICT,
          "the key's first message has been retried or has failed since head_reference was read");
    } else if (!entry.isStuck()) {
      call.failAfterCommit(FailureCode.CONFLICT, "the key's first message has no failed attempt");
    } else if (entry.getLease() != null) {
      call.failAfterCommit(FailureCode.CONFLICT, "the key's first message is leased");
    } else {
      tickets.recordWrite(call.getRouteKey());
      call.logQueueChange(request.getDiscard() ? "discard_message" : "retry_message", request);
      if (request.getDiscard()) {
        growth.recordRemoval(entry, messages);
        editor.discardMessages(entry, messages);
      } else {
        editor.clearFailures(entry);
      }
      call.respondAfterCommit();
    }
  }
}
