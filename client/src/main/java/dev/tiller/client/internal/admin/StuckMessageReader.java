package dev.tiller.client.internal.admin;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.ListKeys;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;

/**
 * Reads a message by its ID. No index has IDs, so it searches the stuck keys. Owned by the loop.
 */
final class StuckMessageReader {
  private final ClientCall<StoredMessage> operation;
  private final String messageId;

  StuckMessageReader(ClientCall<StoredMessage> operation, String messageId) {
    this.operation = operation;
    this.messageId = messageId;
  }

  void readMessage(int queueId) {
    ListKeys.Builder list =
        ListKeys.newBuilder().setStuckOnly(true).setMaxCount(MessageAdmin.MAX_RESULT_COUNT);
    ShardAdminCalls.collectPages(
        operation,
        ShardAdminCalls.createRequest(RouteKeys.getQueueStart(queueId)).setListKeys(list),
        page ->
            page.getKeysList().stream()
                .filter(key -> ShardConversions.toKeyInfo(key).headMessageId().equals(messageId))
                .toList(),
        1,
        keys -> keys.findFirst().ifPresentOrElse(this::readHead, this::failAsNotFound));
  }

  /** The cursor also reaches the key of an unkeyed message, which a peek's filter refuses. */
  private void readHead(KeyDescription key) {
    ShardAdminRequest.Builder request =
        ShardAdminCalls.createRequest(key.getRouteKey())
            .setPeekMessages(PeekMessages.newBuilder().setMaxCount(1));
    request.getCursorBuilder().setSuffix(key.getKey());
    ShardAdminCalls.collectPages(
        operation,
        request,
        ShardAdminResponse::getMessagesList,
        1,
        messages ->
            messages
                .map(ShardConversions::toStoredMessage)
                .filter(message -> message.messageId().equals(messageId))
                .findFirst()
                .ifPresentOrElse(operation::complete, this::failAsNotFound));
  }

  private void failAsNotFound() {
    operation.fail(
        new TillerException(
            ErrorCode.NOT_FOUND,
            "message " + messageId + " is not the first message of a parked or failing key"));
  }
}
