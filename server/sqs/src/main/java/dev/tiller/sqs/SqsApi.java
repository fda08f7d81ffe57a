package dev.tiller.sqs;

import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.protocol.FeatureLevel;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The SQS JSON API. Like the gateway, it acts only through a client with the caller's token. */
public final class SqsApi {
  private static final String TARGET_PREFIX = "AmazonSQS.";

  /** One parsed value with its name, and its share of the reply. */
  private static final long VALUE_BYTES = 384;

  private final MoveTaskActions moveTasks;
  private final RefusedSends refusedSends = new RefusedSends();

  /** A feature level never falls. */
  private volatile boolean levelConfirmed;

  private SqsApi(ApiRouter api) {
    moveTasks = new MoveTaskActions(api);
  }

  /** Adds {@code POST /}, and the same at each queue's URL, to which the SDK for Ruby posts. */
  public static void addRoutes(ApiRouter api) {
    SqsApi sqs = new SqsApi(api);
    for (String path : List.of("/", QueueNames.formatUrl("", ":queue"))) {
      api.addForeignRoute(HttpMethod.POST, path, new SqsProtocol(), sqs::startAction);
    }
  }

  private CompletableFuture<?> startAction(ApiRequest http) throws IOException {
    Function<SqsRequest, CompletableFuture<?>> action = getAction(http);
    Parameters.Parser parser = new Parameters.Parser();
    SqsRequest request = new SqsRequest(http, http.parseBody(parser));
    http.reserveBytes(parser.getValueCount() * VALUE_BYTES);
    if (levelConfirmed) {
      return action.apply(request);
    }
    return ClientGroup.requireFeatureLevel(http.getClient(), FeatureLevel.V4, "the SQS API")
        .thenCompose(
            unused -> {
              levelConfirmed = true;
              return action.apply(request);
            });
  }

  private Function<SqsRequest, CompletableFuture<?>> getAction(ApiRequest http) {
    String target = http.findHeader("X-Amz-Target");
    if (target == null || !target.startsWith(TARGET_PREFIX)) {
      throw SqsError.INVALID_ACTION.createException(
          "the request needs the header \"X-Amz-Target: %sACTION\"; the XML query protocol of"
              + " SDKs before November 2023 is not supported",
          TARGET_PREFIX);
    }
    String name = target.substring(TARGET_PREFIX.length());
    return switch (name) {
      case "SendMessage" -> request -> SendActions.sendMessage(request, refusedSends);
      case "SendMessageBatch" -> request -> SendActions.sendBatch(request, refusedSends);
      case "ReceiveMessage" -> ReceiveAction::receiveMessages;
      case "DeleteMessage" -> LeaseActions::deleteMessage;
      case "DeleteMessageBatch" -> LeaseActions::deleteBatch;
      case "ChangeMessageVisibility" -> LeaseActions::changeVisibility;
      case "ChangeMessageVisibilityBatch" -> LeaseActions::changeVisibilityBatch;
      case "CreateQueue" -> QueueActions::createQueue;
      case "DeleteQueue" -> QueueActions::deleteQueue;
      case "PurgeQueue" -> QueuePurge::purgeQueue;
      case "GetQueueUrl" -> QueueActions::getQueueUrl;
      case "ListQueues" -> QueueActions::listQueues;
      case "ListDeadLetterSourceQueues" -> QueueActions::listSourceQueues;
      case "GetQueueAttributes" -> QueueActions::getAttributes;
      case "SetQueueAttributes" -> QueueActions::setAttributes;
      case "TagQueue" -> QueueActions::addTags;
      case "UntagQueue" -> QueueActions::removeTags;
      case "ListQueueTags" -> QueueActions::listTags;
      case "StartMessageMoveTask" -> moveTasks::startTask;
      case "CancelMessageMoveTask" -> MoveTaskActions::cancelTask;
      case "ListMessageMoveTasks" -> MoveTaskActions::listTasks;
      case "AddPermission", "RemovePermission" ->
          throw SqsError.UNSUPPORTED_OPERATION.createException(
              "%s is not supported; grant rights with `tiller token create`", name);
      default -> throw SqsError.INVALID_ACTION.createException("the action %s is unknown", name);
    };
  }
}
