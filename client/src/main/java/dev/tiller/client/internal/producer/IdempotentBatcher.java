package dev.tiller.client.internal.producer;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.SendWindow;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.IdempotentResult;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SessionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Combines the attempts of idempotent sends to one queue and shard into requests, which share the
 * shard's {@link SendWindow} with the client's producers. Owned by the loop.
 */
final class IdempotentBatcher {
  /** One attempt to send consecutive messages with one route key. */
  interface Attempt {
    List<MessageView> getMessages();

    /** Returns whether the send has ended, so that it need not be transmitted. */
    boolean isEnded();

    /** See {@link ResponseHandler#setTimeoutListener}. */
    void setTimeoutListener(ResponseHandler.TimeoutListener listener);

    /** Receives the failure of the whole request. */
    void onFailure(Response response);

    /** Receives one result for each message. */
    void onResults(List<IdempotentResult> results);
  }

  private final ClientContext context;

  /** By the lowest route key of the queue within the shard. No value is empty. */
  private final Map<Long, Destination> destinations = new HashMap<>();

  /** Tells this client from others in the brokers' fair queueing. 0 until it is needed. */
  private long senderNumber;

  IdempotentBatcher(ClientContext context) {
    this.context = context;
  }

  /** Transmits {@code attempt} in a later task. */
  void addAttempt(Attempt attempt) {
    long startKey = findStartKey(attempt);
    Destination destination = destinations.get(startKey);
    if (destination == null) {
      destination = new Destination(startKey);
      destinations.put(startKey, destination);
      context.getSendWindow(startKey).awaitTurn(destination);
    }
    destination.addAttempt(attempt);
  }

  private long findStartKey(Attempt attempt) {
    long routeKey = attempt.getMessages().get(0).routeKey();
    ShardLocation shard = context.getRouter().getTable().findShard(routeKey);
    return shard == null
        ? routeKey
        : Math.max(shard.getStartKey(), RouteKeys.getQueueStart(RouteKeys.getQueueId(routeKey)));
  }

  private SessionId createSenderId(long routeKey) {
    if (senderNumber == 0) {
      senderNumber = context.getRandom().nextLong();
    }
    return SessionId.newBuilder().setRouteKey(routeKey).setNumber(senderNumber).build();
  }

  /** The attempts that wait for a turn in one window. Each turn starts one request. */
  private final class Destination implements Runnable {
    private final long startKey;
    private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
    private int messageCount;

    Destination(long startKey) {
      this.startKey = startKey;
    }

    void addAttempt(Attempt attempt) {
      // A window that stays closed must not accumulate the sends that have timed out.
      while (!attempts.isEmpty() && attempts.getFirst().isEnded()) {
        takeAttempt();
      }
      attempts.add(attempt);
      messageCount += attempt.getMessages().size();
    }

    @Override
    public void run() {
      List<Attempt> batch = new ArrayList<>();
      List<MessageView> messages = new ArrayList<>();
      long sizeBytes = 0;
      while (!attempts.isEmpty() && messages.size() < Topics.MAX_BATCH_MESSAGE_COUNT) {
        long attemptBytes = 0;
        for (MessageView message : attempts.getFirst().getMessages()) {
          attemptBytes += message.getSizeBytes();
        }
        if (!batch.isEmpty() && sizeBytes + attemptBytes > context.getTuning().maxBatchBytes()) {
          break;
        }
        Attempt attempt = takeAttempt();
        if (attempt.isEnded()) {
          continue;
        }
        if (findStartKey(attempt) != startKey) {
          // The shard has split, and would refuse the whole request because of this attempt.
          IdempotentBatcher.this.addAttempt(attempt);
        } else {
          batch.add(attempt);
          messages.addAll(attempt.getMessages());
          sizeBytes += attemptBytes;
        }
      }
      SendWindow window = context.getSendWindow(startKey);
      if (!batch.isEmpty()) {
        sendBatch(window, new Batch(batch), messages, sizeBytes);
      }
      if (attempts.isEmpty()) {
        destinations.remove(startKey);
      } else {
        window.awaitTurn(this);
      }
    }

    private Attempt takeAttempt() {
      Attempt attempt = attempts.remove();
      messageCount -= attempt.getMessages().size();
      return attempt;
    }

    private void sendBatch(
        SendWindow window, Batch batch, List<MessageView> messages, long sizeBytes) {
      ResponseHandler windowHandler =
          window.startRequest(WorkCost.computeCost(messages.size(), sizeBytes), batch::onResponse);
      context
          .getRouter()
          .sendToKey(
              messages.get(0).routeKey(),
              new SendView(messages, createSenderId(startKey), 0, 1, messageCount),
              new ResponseHandler() {
                @Override
                public void onResponse(Response response) {
                  windowHandler.onResponse(response);
                }

                @Override
                public void setTimeoutListener(TimeoutListener listener) {
                  batch.attempts().forEach(attempt -> attempt.setTimeoutListener(listener));
                }
              });
    }
  }

  private record Batch(List<Attempt> attempts) {
    void onResponse(Response response) {
      List<IdempotentResult> results = response.getSend().getIdempotentResultsList();
      int index = 0;
      for (Attempt attempt : attempts) {
        if (response.hasFailure()) {
          attempt.onFailure(response);
        } else {
          int endIndex = index + attempt.getMessages().size();
          attempt.onResults(results.subList(index, endIndex));
          index = endIndex;
        }
      }
    }
  }
}
