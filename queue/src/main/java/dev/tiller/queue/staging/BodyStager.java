package dev.tiller.queue.staging;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.StageBodies;
import dev.tiller.protocol.wire.StagedBody;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores the bodies of remote messages at their destinations before their commit or send is
 * decided, so that the outbox carries only references and each body reaches one log instead of two.
 * It costs one more flush, so it is used only at high byte rates. A staged body has no position in
 * any order: if staging fails, the outbox carries the bodies.
 */
public final class BodyStager {
  private record Slot(StagedOutputs outputs, int index, int sizeBytes, Operation operation) {}

  /** The bodies for one destination. */
  private static final class StagingRequest {
    final ShardLocation destination;
    final StageBodies.Builder bodies = StageBodies.newBuilder();
    final List<Slot> slots = new ArrayList<>();
    long byteCount;
    long deadlineMs;

    StagingRequest(ShardLocation destination) {
      this.destination = destination;
    }
  }

  private final ShardRuntime runtime;
  private final Outbox outbox;
  private final StagingPolicy policy;
  private final CoalescingTimer flushTimer;
  private final CoalescingTimer timeoutTimer;
  private final Int2ObjectMap<StagingRequest> openRequestsByShard = new Int2ObjectOpenHashMap<>();

  /** In the order of their deadlines. */
  private final Set<StagingRequest> sentRequests = new LinkedHashSet<>();

  /** The destinations that have failed since the last tick. */
  private final IntSet failedShardIds = new IntOpenHashSet();

  private long generation;

  /** Creates a stager. */
  public BodyStager(ShardRuntime runtime, Outbox outbox) {
    this.runtime = runtime;
    this.outbox = outbox;
    flushTimer = runtime.createTimer(this::sendOpenRequests);
    timeoutTimer = runtime.createTimer(this::expireRequests);
    policy = new StagingPolicy(runtime);
  }

  /** Turns staging on or off by the broker's rate of remote output bytes. */
  public void onTick() {
    policy.onTick();
    failedShardIds.clear();
  }

  /**
   * Makes {@code operation} wait, up to the staging timeout, for the bodies that are worth staging.
   * Returns null if there is none.
   */
  public @Nullable StagedOutputs stageBodies(List<OutgoingMessage> messages, Operation operation) {
    StagedOutputs outputs = null;
    for (int index = 0; index < messages.size(); index++) {
      OutgoingMessage message = messages.get(index);
      if (runtime.range.contains(message.getRouteKey())) {
        continue;
      }
      int sizeBytes = message.getBody().size();
      int queueId = RouteKeys.getQueueId(message.getRouteKey());
      policy.recordRemoteOutput(queueId, sizeBytes);
      ShardLocation destination =
          policy.shouldStageBody(queueId, sizeBytes) && message.getDelayMs() == 0
              ? runtime.router.getTable().findShard(message.getRouteKey())
              : null;
      if (destination != null && !failedShardIds.contains(destination.getShardId())) {
        outputs = outputs != null ? outputs : new StagedOutputs(this, messages.size());
        addBody(destination, message, new Slot(outputs, index, sizeBytes, operation));
      }
    }
    return outputs;
  }

  /**
   * Answers once no reference to a body that is staged by now can still reach its destination.
   * Undecided commits and sends lose their references, the commit of the open batch proves that no
   * other leader can decide one, and the decided ones are transferred.
   */
  public void onFenceStaging(Call call) {
    generation++;
    runtime.store.afterCommit(
        () -> outbox.runWhenAllStored(() -> call.respond(Response.newBuilder())));
  }

  long getGeneration() {
    return generation;
  }

  private void addBody(ShardLocation destination, OutgoingMessage message, Slot slot) {
    StagingRequest request =
        openRequestsByShard.computeIfAbsent(
            destination.getShardId(), unused -> new StagingRequest(destination));
    slot.operation().addDependency();
    request.slots.add(slot);
    request.bodies.addRouteKeys(message.getRouteKey()).addBodies(message.getBody());
    request.byteCount += slot.sizeBytes();
    if (request.byteCount >= runtime.sizes.maxTransferBytes()) {
      sendRequest(openRequestsByShard.remove(destination.getShardId()));
    } else {
      flushTimer.scheduleWithin(0);
    }
  }

  private void sendOpenRequests() {
    openRequestsByShard.values().forEach(this::sendRequest);
    openRequestsByShard.clear();
  }

  private void sendRequest(StagingRequest request) {
    request.deadlineMs = runtime.loop.getMonotonicMs() + runtime.staging.timeoutMs();
    sentRequests.add(request);
    timeoutTimer.scheduleWithin(runtime.staging.timeoutMs());
    runtime.sendTransfer(
        request.destination.getStartKey(),
        TransferRequest.newBuilder()
            .setStageBodies(request.bodies.setSourceStartKey(runtime.range.start())),
        response -> finishRequest(request, response.getTransfer().getFirstBodyNumber()));
  }

  private void expireRequests() {
    while (!sentRequests.isEmpty()) {
      StagingRequest oldest = sentRequests.iterator().next();
      long remainingMs = oldest.deadlineMs - runtime.loop.getMonotonicMs();
      if (remainingMs > 0) {
        timeoutTimer.scheduleWithin(remainingMs);
        return;
      }
      finishRequest(oldest, 0);
    }
  }

  /** A {@code firstNumber} of 0 stands for a failure. */
  private void finishRequest(StagingRequest request, long firstNumber) {
    if (!sentRequests.remove(request)) {
      return;
    }
    if (firstNumber == 0) {
      failedShardIds.add(request.destination.getShardId());
    }
    long number = firstNumber;
    for (Slot slot : request.slots) {
      if (firstNumber != 0) {
        slot.outputs().bodies[slot.index()] =
            StagedBody.newBuilder().setNumber(number++).setSizeBytes(slot.sizeBytes()).build();
      }
      slot.operation().resolveDependency();
    }
  }
}
