package dev.tiller.simulator.cluster;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.raft.Entry;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.replication.peer.PeerFrame;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.mutation.Split;
import dev.tiller.simulator.network.SimulatedNetwork.SentRequest;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks the log entries that leaders send. It sees none of a shard with one replica. */
public final class LogMonitor {
  /** Covers the rows that a request writes regardless of its size, and those of the seal. */
  private static final int ENTRY_OVERHEAD_BYTES = 4096;

  /** The bytes of rows that one byte of a request can write. */
  private static final int REQUEST_EXPANSION = 2;

  private static final Set<Integer> INHERITED_TABLES =
      Set.of(Tables.SHARD, Tables.WATERMARK, Tables.TOKEN_ISSUER);

  /** The highest table that a broker of protocol version 3 knows. */
  private static final int MAX_LEVEL_3_TABLE = 20;

  private static final class ObservedLog {
    /** By term, the indexes that a leader has declared committed. */
    final NavigableMap<Long, Range<Long>> committedIndexes = new TreeMap<>();

    final Map<Long, Integer> leaderIdsByTerm = new HashMap<>();
    long lastTerm;
    long lastIndex;
  }

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Map<Integer, ObservedLog> logs = new HashMap<>();
  private final Set<Integer> deletedQueueIds = new HashSet<>();
  private final Map<Integer, Integer> maxCopyCountsByTopic = new HashMap<>();
  private long maxRequestBytes;
  private boolean isBeforeUpgrade;

  /** Starts to observe the network of {@code cluster}. */
  public LogMonitor(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    isBeforeUpgrade = cluster.getSettings().control().initialFeatureLevel() == FeatureLevel.V3;
    if (cluster.getReplicaCount() > 1) {
      cluster.getNetwork().setRequestListener(this::recordRequest);
      cluster.getNetwork().setReplicationListener(this::checkFrame);
    }
  }

  /** Requires that no new entry stores a message of a queue whose deletion is confirmed. */
  public void recordDeletion(int queueId) {
    deletedQueueIds.add(queueId);
  }

  /** Counts each later message for a topic as {@code maxSubscriptionCount} messages. */
  public void recordTopic(int topicId, int maxSubscriptionCount) {
    maxCopyCountsByTopic.put(topicId, maxSubscriptionCount);
  }

  private void recordRequest(SentRequest request) {
    isBeforeUpgrade &=
        !ProtobufRequest.unwrapRequest(request.body()).getController().hasUpgradeCluster();
    maxRequestBytes =
        Math.max(maxRequestBytes, request.body().getSizeBytes() + countCopyBytes(request.body()));
  }

  /** Returns the size of the copies beyond the first that topics make of a request's messages. */
  private long countCopyBytes(RequestBody body) {
    List<MessageView> messages =
        body instanceof SendView send
            ? send.messages()
            : body instanceof CommitView commit ? commit.outputs() : List.of();
    long sizeBytes = 0;
    for (MessageView message : messages) {
      int copyCount =
          maxCopyCountsByTopic.getOrDefault(RouteKeys.getQueueId(message.routeKey()), 1);
      sizeBytes += (copyCount - 1L) * message.getSizeBytes();
    }
    return sizeBytes;
  }

  private void checkFrame(PeerFrame frame) {
    for (ShardMessage message : frame.messages()) {
      if (message instanceof ShardMessage.Raft raft
          && raft.message().body() instanceof AppendRequest request) {
        ObservedLog log = logs.computeIfAbsent(message.shardId(), unused -> new ObservedLog());
        checkLeader(message.shardId(), log, raft.message());
        checkRequest(message.shardId(), log, request);
      }
    }
  }

  private void checkLeader(int shardId, ObservedLog log, RaftMessage message) {
    int leaderId = log.leaderIdsByTerm.computeIfAbsent(message.term(), term -> message.senderId());
    if (leaderId != message.senderId()) {
      scheduler.reportViolation(
          "P1: brokers %d and %d both lead shard %d in term %d"
              .formatted(leaderId, message.senderId(), shardId, message.term()));
    }
  }

  private void checkRequest(int shardId, ObservedLog log, AppendRequest request) {
    if (request.previousIndex() <= request.commitIndex()) {
      checkCommittedEntry(shardId, log, request.previousIndex(), request.previousTerm());
    }
    for (Entry entry : request.entries()) {
      boolean isNew =
          entry.term() == log.lastTerm
              ? entry.index() > log.lastIndex
              : entry.term() > log.lastTerm;
      if (isNew) {
        log.lastTerm = entry.term();
        log.lastIndex = entry.index();
        if (isBeforeUpgrade && entry.hasMembership() && entry.membership().hasDemotion()) {
          scheduler.reportViolation(
              "shard %d demotes a voter before the upgrade".formatted(shardId));
        }
        if (entry.kind() == Entry.Kind.PAYLOAD && shardId != RouteKeys.CONTROLLER_SHARD_ID) {
          checkEntrySize(shardId, entry);
          checkStoredMessages(shardId, entry);
          if (isBeforeUpgrade) {
            checkLevel3Format(shardId, entry);
          }
        }
      }
    }
  }

  /** In a single history, the terms of committed entries do not fall as their indexes rise. */
  private void checkCommittedEntry(int shardId, ObservedLog log, long index, long term) {
    Map.Entry<Long, Range<Long>> earlier = log.committedIndexes.lowerEntry(term);
    Map.Entry<Long, Range<Long>> later = log.committedIndexes.higherEntry(term);
    if ((earlier != null && earlier.getValue().upperEndpoint() >= index)
        || (later != null && later.getValue().lowerEndpoint() <= index)) {
      scheduler.reportViolation(
          "P1: shard %d has two histories: entry %d of term %d is committed, and by term also %s"
              .formatted(shardId, index, term, log.committedIndexes));
    }
    log.committedIndexes.merge(term, Range.singleton(index), Range::span);
  }

  /** A full batch takes no further request, however many have waited. */
  private void checkEntrySize(int shardId, Entry entry) {
    long maxEntryBytes =
        cluster.getSettings().replication().maxBatchBytes()
            + REQUEST_EXPANSION * maxRequestBytes
            + ENTRY_OVERHEAD_BYTES
            + countInheritedBytes(entry);
    if (entry.payload().getLength() > maxEntryBytes) {
      scheduler.reportViolation(
          "entry %d of shard %d has %d bytes, but a batch and one request explain only %d"
              .formatted(entry.index(), shardId, entry.payload().getLength(), maxEntryBytes));
    }
  }

  /** Returns the size of the rows that a split copies for its children, which must be atomic. */
  private static long countInheritedBytes(Entry entry) {
    MutationDecoder decoder = new MutationDecoder().reset(entry.payload());
    Split split = decoder.getSplit();
    long sizeBytes = 0;
    while (split != null && decoder.readMutation()) {
      if (!decoder.isOmitted()
          && INHERITED_TABLES.contains(decoder.readTable())
          && split.splitKeys().contains(readRouteKey(decoder))) {
        sizeBytes += decoder.getKeyLength() + decoder.getValueLength();
      }
    }
    return sizeBytes;
  }

  private static long readRouteKey(MutationDecoder decoder) {
    ByteString key =
        ByteString.copyFrom(
            decoder.getPayload().asByteBuffer(decoder.getKeyOffset(), decoder.getKeyLength()));
    return RowKeys.decodeKey(key).routeKey();
  }

  private void checkLevel3Format(int shardId, Entry entry) {
    MutationDecoder decoder = new MutationDecoder().reset(entry.payload());
    boolean hasNewFormat = decoder.getCutNumber() != 0;
    while (decoder.readMutation()) {
      hasNewFormat |= !decoder.isOmitted() && decoder.readTable() > MAX_LEVEL_3_TABLE;
    }
    if (hasNewFormat) {
      scheduler.reportViolation(
          "entry %d of shard %d has a cut or a table of feature level 4 before the upgrade"
              .formatted(entry.index(), shardId));
    }
  }

  private void checkStoredMessages(int shardId, Entry entry) {
    for (MutationDecoder decoder = new MutationDecoder().reset(entry.payload());
        decoder.readMutation(); ) {
      if (!decoder.isOmitted()
          && decoder.getType() != MutationType.DELETE
          && (decoder.readTable() == Tables.MESSAGE
              || decoder.readTable() == Tables.TAIL
              || decoder.readTable() == Tables.DELAYED_MESSAGE)) {
        int queueId = RouteKeys.getQueueId(readRouteKey(decoder));
        if (deletedQueueIds.contains(queueId)) {
          scheduler.reportViolation(
              "P3: entry %d of shard %d stores a message in the deleted queue %d"
                  .formatted(entry.index(), shardId, queueId));
        }
      }
    }
  }
}
