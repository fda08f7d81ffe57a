package dev.tiller.queue.delivery;

import dev.tiller.protocol.packed.GrantWriter;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.WorkerGroup;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.shard.Call;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One worker's stream of deliveries from this shard. It is not replicated. */
final class Subscription {
  final Call call;
  final long workerId;
  final int sequence;
  final String host;
  final boolean polling;
  final boolean reconnecting;
  final int leaseMs;
  final ByteLimit byteLimit;
  final SubscriptionMemory.Reservation reservation;
  final boolean confirmsIsolation;

  final boolean acceptsTimerNames;
  final List<Attachment> attachments = new ArrayList<>();

  /** Served in rotation when credit arrives. Their queues may have run out of keys since. */
  final ReferenceLinkedOpenHashSet<Attachment> waitingAttachments =
      new ReferenceLinkedOpenHashSet<>(1);

  final QueueSelector queueSelector = new QueueSelector(waitingAttachments);

  /** The queues of the request that were already deleted. The final response reports them. */
  List<Integer> skippedQueueIds = List.of();

  PollingWorkers.@Nullable Poller poller;
  int credit;
  int maxRunLength;
  int unassignedQueueCount;

  /** The credits taken by grants that are waiting for reads. */
  int reservedCredit;

  /** The fencing token of the first grant since the worker's last update, or the maximum. */
  long firstUnansweredToken = Long.MAX_VALUE;

  /** The grants of the next response, and the delivery memory that they hold. */
  final GrantWriter grants = new GrantWriter();

  long grantBytes;
  int uncommittedResponseCount;
  boolean responseDue;
  boolean answered;

  /** The worker knows of a backlog and has not added credit since. */
  boolean hinted;

  boolean active;
  boolean closed;
  boolean disconnected;

  /** The first attachment whose queue has not been seen loaded and drained. */
  private int unsettledIndex;

  private final LongSet heldTokens;

  Subscription(Call call, SubscriptionMemory.Reservation reservation) {
    Subscribe request = call.getRequest().getSubscribe();
    this.call = call;
    this.reservation = reservation;
    byteLimit = new ByteLimit(Integer.toUnsignedLong(request.getMaxBytes()));
    workerId = request.getWorkerId();
    sequence = request.getSequence();
    host = request.getProxiedHost().isEmpty() ? call.getRemoteHost() : request.getProxiedHost();
    polling = request.getPolling();
    leaseMs = request.getLeaseMs();
    confirmsIsolation = request.getConfirmsIsolation();
    acceptsTimerNames = request.getAcceptsTimerNames();
    credit = request.getCredit();
    maxRunLength = Math.max(1, request.getMaxRunLength());
    heldTokens = new LongOpenHashSet(request.getHeldTokensList());
    reconnecting = request.getReconnecting();
  }

  WorkerKey getWorkerKey() {
    return new WorkerKey(call.getPrincipal().getName(), workerId);
  }

  /** Returns whether the worker sent this subscription after the one with {@code otherSequence}. */
  boolean isLaterThan(int otherSequence) {
    return sequence - otherSequence > 0;
  }

  /**
   * Returns whether the worker has declared that it never received one of its earlier grants.
   * Without the sequence, (1) a Subscribe is delayed on a connection that the worker closes, (2)
   * its repetition gets grants, and (3) the first arrives and revokes them, since it does not list
   * them.
   */
  boolean isLostGrant(Lease lease) {
    return reconnecting
        && lease.principalName.equals(call.getPrincipal().getName())
        && isLaterThan(lease.subscriptionSequence)
        && !heldTokens.contains(lease.firstToken);
  }

  /** Returns a queue that has been loading or had ready keys ever since the start, or null. */
  @Nullable QueueState findUnsettledQueue() {
    for (; unsettledIndex < attachments.size(); unsettledIndex++) {
      QueueState queue = attachments.get(unsettledIndex).subscribers.queue;
      if (queue.isLoadingKeys() || queue.getReadyKeyCount() > 0) {
        return queue;
      }
    }
    return null;
  }

  /** Returns whether the worker is assigned to this shard for none of its queues. */
  boolean isStandby() {
    return unassignedQueueCount > 0 && unassignedQueueCount == attachments.size();
  }

  Stream<Integer> streamQueueIds() {
    return attachments.stream().map(attachment -> attachment.subscribers.queue.queueId);
  }

  boolean hasQueue(int queueId) {
    return attachments.stream()
        .anyMatch(attachment -> attachment.subscribers.queue.queueId == queueId);
  }

  /** Returns what the receives of one process have in common. */
  String getCaller() {
    return call.getPrincipal().getName() + "@" + host;
  }

  WorkerGroup describeWorker() {
    return WorkerGroup.newBuilder()
        .setHost(host)
        .setPrincipal(call.getPrincipal().getName())
        .setPolling(polling)
        .build();
  }
}
