package dev.tiller.queue.topic;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.TopicSubscription;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.enqueue.SendAdmission;
import dev.tiller.queue.flow.ShardFlows;
import dev.tiller.queue.ordering.LoadSampler;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a message for a topic by one copy for each matching subscription. That happens on the
 * shard that deduplicates the request, and the copies join the log entry that decides it. A retry
 * therefore neither repeats nor omits a copy, whatever the subscriptions are by then.
 */
public final class TopicExpander {
  /** Explains a refusal because of {@link Expansion#isMemoryFull}. */
  public static final String MEMORY_FULL_DETAIL =
      "the broker's memory for the copies of topics is full";

  /** Exceeds the fixed parts of a copy's rows, and the name of a producer in an outbox row. */
  private static final int ROW_OVERHEAD_BYTES = 400;

  /** The bounds of {@link #maxCopyBytes}. The upper admits 100 copies of the largest message. */
  private static final long MIN_COPY_LIMIT_BYTES = 24 << 20;

  private static final long MAX_COPY_LIMIT_BYTES = 104 << 20;

  private final ShardRuntime runtime;
  private final MessageWriter writer;
  private final SendAdmission admission;
  private final LoadSampler loadSampler;

  /** Limits the rows of one request, which all replicas have in memory as one log entry. */
  private final long maxCopyBytes;

  /** Creates an expander. */
  public TopicExpander(
      ShardRuntime runtime,
      MessageWriter writer,
      SendAdmission admission,
      LoadSampler loadSampler) {
    this.runtime = runtime;
    this.writer = writer;
    this.admission = admission;
    this.loadSampler = loadSampler;
    maxCopyBytes =
        Longs.constrainToRange(
            runtime.sendMemory.getLimitBytes() * 5 / 4, MIN_COPY_LIMIT_BYTES, MAX_COPY_LIMIT_BYTES);
  }

  /**
   * Chooses the subscriptions, or returns null if no message names a topic that is known here. The
   * caller must end the result with {@link Expansion#releaseMemory}.
   *
   * @param ownerKeyBytes the size of a commit's key, which each of its outbox rows repeats, or 0
   */
  public @Nullable Expansion expandMessages(List<MessageView> messages, int ownerKeyBytes) {
    if (runtime.catalog.hasTopics()) {
      for (int index = 0; index < messages.size(); index++) {
        if (findTopic(messages.get(index)) != null) {
          return new Expansion(messages, ownerKeyBytes);
        }
      }
    }
    return null;
  }

  private @Nullable QueueDescriptor findTopic(MessageView message) {
    return runtime.catalog.findTopic(RouteKeys.getQueueId(message.routeKey()));
  }

  private boolean isQueueDeleted(MessageView message) {
    return runtime.catalog.isDeleted(RouteKeys.getQueueId(message.routeKey()));
  }

  /** Returns the queues that get a message, and caches those of a topic without filters. */
  private IntList listSubscribers(
      MessageView message, QueueDescriptor topic, Int2ObjectMap<IntList> unfilteredTopics) {
    IntList queueIds = unfilteredTopics.get(topic.getQueueId());
    if (queueIds != null) {
      return queueIds;
    }
    queueIds = new IntArrayList();
    List<Header> headers = null;
    for (TopicSubscription subscription : topic.getTopic().getSubscriptionsList()) {
      if (headers == null && subscription.getHeaderEqualsCount() > 0) {
        headers = message.content().copyHeaders();
      }
      if ((headers == null || headers.containsAll(subscription.getHeaderEqualsList()))
          && !runtime.catalog.isDeleted(subscription.getQueueId())) {
        queueIds.add(subscription.getQueueId());
      }
    }
    if (headers == null) {
      unfilteredTopics.put(topic.getQueueId(), queueIds);
    }
    return queueIds;
  }

  /** What the messages of one request become. Indexes refer to those original messages. */
  public final class Expansion {
    private final List<MessageView> originals;
    private final List<MessageView> results = new ArrayList<>();

    /** Message i has become the results from {@code offsets[i]} to {@code offsets[i + 1]}. */
    private final int[] offsets;

    private final BitSet topicIndexes = new BitSet();
    private long sizeBytes;
    private int resultCount;

    /** Null if the request is too large or the budget is full. It then has no results. */
    private final @Nullable Reservation reservation;

    private Expansion(List<MessageView> originals, int ownerKeyBytes) {
      this.originals = originals;
      offsets = new int[originals.size() + 1];
      // The catalog can change at any moment, so the copies follow the lists that were counted.
      List<IntList> destinations = chooseDestinations(ownerKeyBytes);
      reservation = isTooLarge() ? null : runtime.copyMemory.tryReserveBytes(sizeBytes);
      for (int index = 0; reservation != null && index < originals.size(); index++) {
        addResults(index, destinations.get(index));
      }
    }

    /** Returns each message's queues, and counts the results without creating them. */
    private List<IntList> chooseDestinations(int ownerKeyBytes) {
      List<IntList> destinations = new ArrayList<>(originals.size());
      Int2ObjectMap<IntList> unfilteredTopics = new Int2ObjectOpenHashMap<>();
      for (int index = 0; index < originals.size(); index++) {
        MessageView message = originals.get(index);
        QueueDescriptor topic = findTopic(message);
        topicIndexes.set(index, topic != null);
        IntList queueIds = IntList.of(RouteKeys.getQueueId(message.routeKey()));
        if (topic != null) {
          queueIds =
              isTooLarge() ? IntList.of() : listSubscribers(message, topic, unfilteredTopics);
        }
        destinations.add(queueIds);
        offsets[index + 1] = offsets[index] + queueIds.size();
        resultCount += queueIds.size();
        // A key is also in its own row, or in both rows of a delayed message.
        long rowBytes =
            message.getSizeBytes()
                + 2L * message.key().getLength()
                + ownerKeyBytes
                + ROW_OVERHEAD_BYTES;
        sizeBytes += rowBytes * queueIds.size();
      }
      return destinations;
    }

    private void addResults(int index, IntList queueIds) {
      MessageView message = originals.get(index);
      if (!isTopic(index)) {
        results.add(message);
        return;
      }
      for (int position = 0; position < queueIds.size(); position++) {
        // A key has the same hash in every queue.
        results.add(
            message.withRouteKey(
                RouteKeys.ofHash(queueIds.getInt(position), (int) message.routeKey())));
      }
    }

    private boolean isTooLarge() {
      return resultCount > Topics.MAX_COPIES_PER_REQUEST || sizeBytes > maxCopyBytes;
    }

    /** Ends the expansion. Call it once the batch that may have its copies has committed. */
    public void releaseMemory() {
      results.clear();
      if (reservation != null) {
        reservation.release();
      }
    }

    /** Returns whether the message at {@code index} has been replaced by its copies. */
    public boolean isTopic(int index) {
      return topicIndexes.get(index);
    }

    /** Returns the messages whose keys the request needs. One that will be refused needs none. */
    public List<MessageView> getMessages() {
      return results;
    }

    /**
     * Returns the refusal of a request with too many copies, or null. It must not apply to a
     * duplicate, which may have been stored when the topic had fewer subscriptions.
     */
    public @Nullable Failure checkSize() {
      return isTooLarge()
          ? Failures.create(
              FailureCode.TOO_LARGE,
              "the request's topics make over %d copies or %d bytes of rows; send less at once, or give the brokers more heap"
                  .formatted(Topics.MAX_COPIES_PER_REQUEST, maxCopyBytes))
          : null;
    }

    /**
     * Returns whether the request must be repeated when the copies of others have committed. It
     * then has no results and pins no key, so none of its messages may be listed or stored, not
     * even those for queues.
     */
    public boolean isMemoryFull() {
      return reservation == null;
    }

    /** Returns why the copies of a sent message cannot be stored now, or null. */
    public @Nullable Failure checkCopies(RowKey owner, int index) {
      Failure failure =
          isMemoryFull() ? Failures.create(FailureCode.OVERLOADED, MEMORY_FULL_DETAIL) : null;
      for (int offset = offsets[index]; failure == null && offset < offsets[index + 1]; offset++) {
        failure = admission.checkCopy(owner, results.get(offset).routeKey(), results.size());
      }
      return failure;
    }

    /** Returns the outputs of a commit, without the copies for queues deleted since. */
    public List<MessageView> listOutputs() {
      return listResults(0, originals.size());
    }

    /** Does {@link #listOutputs()} for the one output at {@code index}. */
    public List<MessageView> listOutputs(int index) {
      return listResults(index, index + 1);
    }

    /** Counts the copies of a commit that has been written. */
    public void recordOutputs() {
      recordCopies(0, originals.size());
    }

    /** Stores a producer's messages from {@code firstIndex} on, in order. */
    public void storeSend(RowKey owner, int firstIndex) {
      for (int index = firstIndex; index < originals.size(); ) {
        int endIndex = topicIndexes.nextClearBit(index);
        if (endIndex == index) {
          writer.storeMessage(originals.get(index++), null);
        } else {
          writer.forwardMessages(owner);
          storeCopies(owner, index, endIndex, null);
          index = endIndex;
        }
      }
      writer.forwardMessages(owner);
    }

    /**
     * Stores the copies of the sent messages from {@code firstIndex} to before {@code endIndex}, so
     * that none is delivered before all have their positions.
     */
    public void storeCopies(
        RowKey owner, int firstIndex, int endIndex, @Nullable TransferRecord extras) {
      writer.storeCopies(owner, listResults(firstIndex, endIndex), extras);
      recordCopies(firstIndex, endIndex);
      for (int index = firstIndex; index < endIndex; index++) {
        MessageView message = originals.get(index);
        // The send has paid for one copy.
        long furtherCount = Math.max(0, countCopies(index) - 1);
        runtime
            .flows
            .getSendFlow(RouteKeys.getQueueId(message.routeKey()))
            .chargeCost(
                ShardFlows.computeStoreCost(furtherCount, furtherCount * message.getSizeBytes()));
        if (runtime.range.contains(message.routeKey())) {
          // Forwarding is this shard's load, by which the topic's range is split.
          loadSampler.recordOperations(message.routeKey(), Math.max(1, countCopies(index)));
        }
      }
    }

    private int countCopies(int index) {
      return offsets[index + 1] - offsets[index];
    }

    private List<MessageView> listResults(int firstIndex, int endIndex) {
      List<MessageView> liveResults = new ArrayList<>(offsets[endIndex] - offsets[firstIndex]);
      for (int offset = offsets[firstIndex]; offset < offsets[endIndex]; offset++) {
        if (!isQueueDeleted(results.get(offset))) {
          liveResults.add(results.get(offset));
        }
      }
      return liveResults;
    }

    private void recordCopies(int firstIndex, int endIndex) {

      int copyCount = 0;
      for (int index = firstIndex; index < endIndex; index++) {
        if (isTopic(index) && countCopies(index) == 0) {
          runtime.metrics.unmatchedTopicMessages.increment();
        } else if (isTopic(index)) {
          copyCount += countCopies(index);
        }
      }
      runtime.metrics.topicCopies.increment(copyCount);
    }
  }
}
