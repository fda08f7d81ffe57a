package dev.tiller.testsupport;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.GrantWriter;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.CommitOrBuilder;
import dev.tiller.protocol.wire.DeliveredMessage;
import dev.tiller.protocol.wire.Deliveries;
import dev.tiller.protocol.wire.DeliveriesOrBuilder;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SendOrBuilder;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.protocol.wire.UpdateSubscriptionOrBuilder;
import dev.tiller.shard.Call;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Converts between the packed types and the messages with which tests build and compare them. */
public final class PackedForms {
  private PackedForms() {}

  public static SendView packSend(SendOrBuilder send) {
    return new SendView(
        packMessages(send.getMessagesList()),
        send.getSession(),
        send.getEpoch(),
        send.getFirstSequence(),
        send.getWaitingCount());
  }

  public static CommitView packCommit(CommitOrBuilder commit) {
    return new CommitView(
        packMessages(commit.getOutputsList()),
        LeaseView.copyOf(commit.getLease()),
        commit.getFirstIndex(),
        commit.getMessageCount(),
        commit.getChainedState(),
        commit.getDeleteState(),
        commit.hasState() ? SharedBuffer.copyOf(commit.getState()) : null);
  }

  public static SubscriptionUpdate packUpdate(UpdateSubscriptionOrBuilder update) {
    return new SubscriptionUpdate(
        update.getWorkerId(),
        update.getSequence(),
        update.getAddedCredit(),
        update.getRecalledCredit(),
        update.getMaxRunLength(),
        update.getCancel());
  }

  /** Returns the send of a {@link RecordingCall}, even after the call's end. */
  public static Send unpackSend(Call call) {
    SendView send = (SendView) ((RecordingCall) call).getRecordedBody();
    return Send.newBuilder()
        .addAllMessages(unpackMessages(send.messages()))
        .setSession(send.session())
        .setEpoch(send.epoch())
        .setFirstSequence(send.firstSequence())
        .setWaitingCount(send.waitingCount())
        .build();
  }

  /** Returns the commit of a {@link RecordingCall}, even after the call's end. */
  public static Commit unpackCommit(Call call) {
    CommitView commit = (CommitView) ((RecordingCall) call).getRecordedBody();
    Commit.Builder builder =
        Commit.newBuilder()
            .addAllOutputs(unpackMessages(commit.outputs()))
            .setLease(commit.lease().toHandle())
            .setFirstIndex(commit.firstIndex())
            .setMessageCount(commit.messageCount())
            .setChainedState(commit.chainedState());
    if (commit.state() != null) {
      builder.setState(commit.state().copyToByteString());
    } else if (commit.deletesState()) {
      builder.setDeleteState(true);
    }
    return builder.build();
  }

  public static UpdateSubscription unpackUpdate(Call call) {
    SubscriptionUpdate update = (SubscriptionUpdate) call.getBody();
    return UpdateSubscription.newBuilder()
        .setWorkerId(update.workerId())
        .setSequence(update.sequence())
        .setAddedCredit(update.addedCredit())
        .setRecalledCredit(update.recalledCredit())
        .setMaxRunLength(update.maxRunLength())
        .setCancel(update.cancel())
        .build();
  }

  public static void sendDeliveries(Call call, DeliveriesOrBuilder deliveries) {
    GrantWriter writer = new GrantWriter();
    deliveries.getGrantsList().forEach(grant -> writeGrant(writer, grant));
    EncodedGrants grants = writer.finish();
    int returnedCredit =
        deliveries.hasReturnedCredit()
            ? deliveries.getReturnedCredit()
            : SubscriptionStatus.NO_RECALL;
    call.sendDeliveries(
        new SubscriptionStatus(
            returnedCredit,
            deliveries.getBacklog(),
            deliveries.getBacklogAgeMs(),
            deliveries.getStandby()),
        grants);
    grants.release();
  }

  /** Returns the bytes that {@code encoder} writes. */
  public static ByteString encodeFrame(Consumer<BufferWriter> encoder) {
    BufferWriter writer = new BufferWriter();
    encoder.accept(writer);
    ByteString frame = writer.getWritten().copyToByteString();
    writer.discard();
    return frame;
  }

  static Deliveries unpackDeliveries(SubscriptionStatus status, SharedBuffer grants) {
    Deliveries.Builder deliveries =
        Deliveries.newBuilder()
            .setBacklog(status.backlog())
            .setBacklogAgeMs(status.backlogAgeMs())
            .setStandby(status.standby());
    if (status.returnsCredit()) {
      deliveries.setReturnedCredit(status.returnedCredit());
    }
    GrantView.copyGrants(grants).forEach(grant -> deliveries.addGrants(unpackGrant(grant)));
    return deliveries.build();
  }

  private static void writeGrant(GrantWriter writer, Grant grant) {
    writer.startGrant(
        LeaseView.copyOf(grant.getLease()),
        grant.getLeaseMs(),
        grant.getAttempt(),
        grant.getIsolated(),
        grant.getTimerName(),
        grant.hasState() ? SharedBuffer.copyOf(grant.getState()) : null);
    for (DeliveredMessage message : grant.getMessagesList()) {
      writer.addMessage(
          message.getOriginShardId(),
          message.getNumber(),
          message.getStoredAtMs(),
          MessageContent.encode(message.getHeadersList(), message.getBody()));
    }
  }

  private static Grant.Builder unpackGrant(GrantView grant) {
    Grant.Builder builder =
        Grant.newBuilder()
            .setLease(grant.lease().toHandle())
            .setLeaseMs(grant.leaseMs())
            .setAttempt(grant.attempt())
            .setIsolated(grant.isolated())
            .setTimerName(grant.timerName());
    if (grant.state() != null) {
      builder.setState(grant.state().copyToByteString());
    }
    for (GrantView.Message message : grant.messages()) {
      builder
          .addMessagesBuilder()
          .setOriginShardId(message.originShardId())
          .setNumber(message.number())
          .setStoredAtMs(message.storedAtMs())
          .addAllHeaders(message.content().copyHeaders())
          .setBody(message.content().getBody().copyToByteString());
    }
    return builder;
  }

  private static List<MessageView> packMessages(List<OutgoingMessage> messages) {
    return messages.stream().map(MessageView::copyOf).toList();
  }

  private static List<OutgoingMessage> unpackMessages(List<MessageView> messages) {
    return messages.stream().map(MessageView::toMessage).toList();
  }
}
