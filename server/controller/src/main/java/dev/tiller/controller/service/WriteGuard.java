package dev.tiller.controller.service;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.TicketIssuer;
import java.util.List;

/**
 * Names the objects that each controller request writes, and requires a ticket of the requests that
 * have no other guard against late copies. Owned by the shard's loop.
 */
final class WriteGuard {
  private final ClusterMetadata metadata;
  private final TicketIssuer<String> tickets;

  WriteGuard(ClusterMetadata metadata, TicketIssuer<String> tickets) {
    this.metadata = metadata;
    this.tickets = tickets;
  }

  /** Runs {@code write}, which executes a request for the cluster, unless it is a late copy. */
  void runClusterRequest(ControllerRequest request, Ticket ticket, Runnable write) {
    switch (request.getBodyCase()) {
      case DRAIN_BROKER ->
          runWrite(ticket, getBrokerObject(request.getDrainBroker().getBrokerId()), write);
      case UPGRADE_CLUSTER -> runWrite(ticket, "feature level", write);
      case PUT_QUOTA -> runWrite(ticket, "quota " + request.getPutQuota().getPrefix(), write);
      case DELETE_QUOTA -> runWrite(ticket, "quota " + request.getDeleteQuota().getPrefix(), write);
      case ADD_TOKEN_SECRET ->
          runWrite(ticket, "token " + request.getAddTokenSecret().getName(), write);
      case REVOKE_TOKEN_SECRET ->
          runWrite(ticket, "token " + request.getRevokeTokenSecret().getName(), write);
      case CONFIGURE_CLUSTER -> runWrite(ticket, "cluster", write);
      case MOVE_REPLICA ->
          runWrite(ticket, "shard " + request.getMoveReplica().getShardId(), write);
      case TRANSFER_LEADER ->
          runWrite(ticket, "shard " + request.getTransferLeader().getShardId(), write);
      case REMOVE_BROKER ->
          runWrite(ticket, getBrokerObject(request.getRemoveBroker().getBrokerId()), write);
      default -> write.run();
    }
  }

  /** Runs {@code write}, which starts a cut, unless it is a late copy. */
  void runCut(Ticket ticket, Runnable write) {
    runWrite(ticket, "cut", write);
  }

  /** Runs {@code write}, which adds the broker at {@code address}, unless it is a late copy. */
  void runJoin(String address, Ticket ticket, Runnable write) {
    RequestChecks.checkAddress(address);
    runWrite(ticket, "broker at " + address, write);
  }

  /**
   * Throws unless {@code ticket} is valid for a request that is about to create or change a queue.
   * A request that changes nothing needs none, so any number of clients can declare one queue.
   */
  void checkQueueChange(PutQueue request, Ticket ticket) {
    requireTicket(ticket, getQueueObject(request.getName()));
    listSettingObjects(request).forEach(object -> requireTicket(ticket, object));
  }

  /** Like {@link #checkQueueChange}, but a name that was never deleted needs no real ticket. */
  void checkCreation(PutQueue request, Ticket ticket) {
    if (!isFirstCreation(ticket, request.getName())) {
      checkQueueChange(request, ticket);
    }
  }

  /** Returns whether {@code ticket} claims a first creation, and no tombstone contradicts it. */
  boolean isFirstCreation(Ticket ticket, String name) {
    return ticket.getFirstCreation()
        && metadata.getTombstones().values().stream()
            .noneMatch(tombstone -> tombstone.getQueue().getQueue().getName().equals(name));
  }

  /** Each setting is an object, so a stream of declarations cannot starve an update of another. */
  void recordSettings(PutQueue request) {
    listSettingObjects(request).forEach(tickets::recordWrite);
    tickets.recordWrite(getExistenceObject(request.getName()));
  }

  /** Throws unless {@code ticket} is later than every request that confirmed the queue. */
  void checkQueueDeletion(String queueName, Ticket ticket) {
    requireTicket(ticket, getExistenceObject(queueName));
  }

  /** Throws for a late copy of a move task's start, and otherwise makes its copies late. */
  void admitMoveTask(String queueName, Ticket ticket) {
    runWrite(ticket, "move tasks of " + getQueueObject(queueName), () -> {});
  }

  /** Throws unless {@code ticket} is valid for a subscription, its topic and its queue. */
  void checkSubscriptionChange(String topicName, String queueName, Ticket ticket) {
    requireTicket(ticket, getQueueObject(topicName));
    requireTicket(ticket, getQueueObject(queueName));
    requireTicket(ticket, getSubscriptionObject(topicName, queueName));
  }

  void recordSubscription(String topicName, String queueName) {
    tickets.recordWrite(getSubscriptionObject(topicName, queueName));
    tickets.recordWrite(getExistenceObject(topicName));
  }

  void recordCreationOrDeletion(String queueName) {
    tickets.recordWrite(getQueueObject(queueName));
  }

  private void runWrite(Ticket ticket, String object, Runnable write) {
    requireTicket(ticket, object);
    write.run();
    tickets.recordWrite(object);
  }

  private void requireTicket(Ticket ticket, String object) {
    RefusalException.throwIfPresent(tickets.checkTicket(ticket, object));
  }

  private String getBrokerObject(int brokerId) {
    BrokerRecord broker = metadata.findBroker(brokerId);
    return broker == null ? "unknown broker" : "broker at " + broker.getAddress();
  }

  private static String getQueueObject(String name) {
    return "queue " + name;
  }

  private static String getSubscriptionObject(String topicName, String queueName) {
    return "subscription of " + getQueueObject(queueName) + " to " + topicName;
  }

  private static String getExistenceObject(String name) {
    return "existence of " + getQueueObject(name);
  }

  private static List<String> listSettingObjects(PutQueue request) {
    return request.getChanges().getAllFields().keySet().stream()
        .map(FieldDescriptor::getName)
        .map(setting -> setting + " of " + getQueueObject(request.getName()))
        .toList();
  }
}
