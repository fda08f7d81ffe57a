package dev.tiller.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One group on brokers 1 to {@link #BROKER_COUNT}, with simulated time and network. */
final class TestCluster {
  static final int BROKER_COUNT = 6;
  static final int TICK_MS = 100;

  /** Long enough for many election timeouts. */
  static final int CONVERGENCE_MS = 20_000;

  private record Task(long dueMs, long sequence, Runnable action) {}

  final RaftSettings settings;
  final SplittableRandom random;
  final SafetyChecker checker;
  final Map<String, Long> eventCounts = new TreeMap<>();
  LongSupplier networkDelayMs = () -> 1;
  LongSupplier diskDelayMs = () -> 2;
  Consumer<Envelope> messageObserver = envelope -> {};

  /** Selects messages to delay until {@link #releaseMessages}; it overrides {@link #dropFilter}. */
  Predicate<Envelope> delayFilter = envelope -> false;

  Predicate<Envelope> dropFilter = envelope -> false;

  /** Whether each tick calls {@link RaftNode#updateDemotion}. */
  boolean demotesVoters;

  /** Selects the senders whose messages go to the process that {@link #replaceProcess} replaced. */
  IntPredicate reachesReplacedProcess = senderId -> false;

  /** The process that {@link #replaceProcess} replaced, or null. */
  TestReplica replacedProcess;

  private final List<TestReplica> replicas = new ArrayList<>();
  private final List<Envelope> delayedMessages = new ArrayList<>();
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::sequence));
  private long nowMs;
  private long taskSequence;

  /** Bootstraps a group whose voters are brokers 1 to {@code voterCount}. */
  TestCluster(int voterCount, RaftSettings settings, SplittableRandom random) {
    this.settings = settings;
    this.random = random;
    Membership membership =
        Memberships.ofVoters(IntStream.rangeClosed(1, voterCount).boxed().toList());
    checker = new SafetyChecker(membership);
    for (int id = 1; id <= BROKER_COUNT; id++) {
      TestReplica replica = new TestReplica(this, id);
      replicas.add(replica);
      if (id <= voterCount) {
        replica.bootstrap(
            SnapshotMetadata.newBuilder().setIndex(1).setTerm(1).setMembership(membership).build());
      } else {
        replica.restart();
      }
      scheduleTick(replica, TICK_MS / 2 + random.nextInt(TICK_MS));
    }
  }

  /** Returns a cluster in which broker 1 is the serving leader. */
  static TestCluster startWithLeader(int voterCount) {
    return startWithLeader(voterCount, RaftSettings.DEFAULTS, 1);
  }

  static TestCluster startWithLeader(int voterCount, RaftSettings settings, long seed) {
    TestCluster cluster = new TestCluster(voterCount, settings, new SplittableRandom(seed));
    cluster.getNode(1).startElection();
    cluster.advanceTime(3 * TICK_MS);
    return cluster;
  }

  long getNowMs() {
    return nowMs;
  }

  List<TestReplica> getReplicas() {
    return replicas;
  }

  TestReplica getReplica(int id) {
    return replicas.get(id - 1);
  }

  /** Returns the process that a message from {@code senderId} reaches. */
  TestReplica resolveReceiver(int senderId, int receiverId) {
    return replacedProcess != null
            && replacedProcess.id == receiverId
            && reachesReplacedProcess.test(senderId)
        ? replacedProcess
        : getReplica(receiverId);
  }

  /** Starts a second process with {@code id}. The first one keeps running. */
  void replaceProcess(int id, TestDisk disk) {
    TestReplica replacement = new TestReplica(this, id);
    replacedProcess = replicas.set(id - 1, replacement);
    replicas.add(replacedProcess);
    replacement.restartWithDisk(disk);
    scheduleTick(replacement, TICK_MS);
  }

  void stopReplacedProcess() {
    if (replacedProcess != null) {
      replicas.remove(replacedProcess);
      replacedProcess.crash();
      reachesReplacedProcess = senderId -> false;
    }
  }

  RaftNode getNode(int id) {
    return getReplica(id).node;
  }

  /** Returns the responsive serving leader with the highest term. */
  Optional<TestReplica> findLeader() {
    return replicas.stream()
        .filter(replica -> replica.isResponsive() && replica.node.getServingTerm() > 0)
        .max(Comparator.comparingLong(replica -> replica.node.getTerm()));
  }

  TestReplica waitForLeader() {
    waitUntil(() -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  /** Commits {@code payload} through the current leader, and lets the followers apply it. */
  void commitEntry(String payload) {
    TestReplica leader = waitForLeader();
    leader.proposeEntry(payload);
    waitUntil(() -> leader.getAppliedPayloads().contains(payload));
    advanceTime(2 * TICK_MS);
  }

  void addVoter(int id) {
    RaftNode leader = waitForLeader().node;
    waitUntil(() -> leader.addLearner(id));
    waitUntil(() -> leader.promoteLearner(id));
    advanceTime(2 * TICK_MS);
  }

  void removeMember(int id) {
    RaftNode leader = waitForLeader().node;
    waitUntil(() -> leader.removeMember(id));
    advanceTime(2 * TICK_MS);
  }

  void transferLeadership(int targetId) {
    RaftNode leader = waitForLeader().node;
    waitUntil(() -> leader.transferLeadership(targetId));
    waitUntil(() -> getNode(targetId).getServingTerm() > 0);
  }

  /** Tells every other broker, after a network delay, that its connection to {@code id} reset. */
  void resetConnections(int id) {
    for (TestReplica replica : replicas) {
      scheduleTask(
          networkDelayMs.getAsLong(),
          () -> {
            if (replica.id != id && replica.isResponsive()) {
              replica.runInput(() -> replica.node.onConnectionReset(id));
            }
          });
    }
  }

  /** Drops all messages between the given brokers and the others. */
  void partitionNetwork(Integer... sideIds) {
    Set<Integer> side = Set.of(sideIds);
    dropFilter =
        envelope -> side.contains(envelope.getSenderId()) != side.contains(envelope.receiverId());
  }

  void healNetwork() {
    dropFilter = envelope -> false;
    delayFilter = envelope -> false;
  }

  boolean isConnected(int senderId, int receiverId) {
    return !dropFilter.test(
        new Envelope(
            receiverId,
            new RaftMessage(
                senderId, 0, 0, Verification.UNVERIFIED, new ProcessClaim(-3, 0), null)));
  }

  /** Returns a list to which every message sent from now on is added. */
  List<Envelope> recordMessages() {
    List<Envelope> messages = new ArrayList<>();
    messageObserver = messages::add;
    return messages;
  }

  void sendMessage(Envelope envelope) {
    messageObserver.accept(envelope);
    if (delayFilter.test(envelope)) {
      delayedMessages.add(envelope);
    } else if (!dropFilter.test(envelope)) {
      deliverMessage(envelope);
    }
  }

  void deliverMessage(Envelope envelope) {
    scheduleTask(
        networkDelayMs.getAsLong(),
        () ->
            resolveReceiver(envelope.getSenderId(), envelope.receiverId())
                .onMessage(envelope.message()));
  }

  void releaseMessages(Predicate<Envelope> filter) {
    delayedMessages.stream().filter(filter).forEach(this::deliverMessage);
    delayedMessages.removeIf(filter);
  }

  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  void scheduleTask(long delayMs, Runnable action) {
    tasks.add(new Task(nowMs + delayMs, taskSequence++, action));
  }

  void advanceTime(long durationMs) {
    long endMs = nowMs + durationMs;
    while (tasks.element().dueMs() <= endMs) {
      runNextTask();
    }
    nowMs = endMs;
  }

  /** Runs tasks one at a time until {@code condition} holds. */
  void waitUntil(BooleanSupplier condition) {
    long deadlineMs = nowMs + CONVERGENCE_MS;
    while (!condition.getAsBoolean()) {
      if (nowMs > deadlineMs) {
        throw new AssertionError(
            "condition is false after " + CONVERGENCE_MS + " ms\n" + describeReplicas());
      }
      runNextTask();
    }
  }

  private String describeReplicas() {
    StringBuilder description = new StringBuilder();
    for (TestReplica replica : replicas) {
      String status = replica.node == null ? "absent" : replica.node.getStatus().toString();
      description.append(replica.id).append(": ").append(status.replace('\n', ' ')).append('\n');
    }
    return description.toString();
  }

  private void runNextTask() {
    Task task = tasks.remove();
    nowMs = task.dueMs();
    task.action().run();
  }

  private void scheduleTick(TestReplica replica, long delayMs) {
    scheduleTask(
        delayMs,
        () -> {
          replica.onTick();
          scheduleTick(replica, TICK_MS);
        });
  }
}
