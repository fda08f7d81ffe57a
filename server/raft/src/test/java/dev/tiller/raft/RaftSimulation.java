package dev.tiller.raft;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * One seeded run: random faults under the {@link SafetyChecker}, then recovery and a liveness
 * check. The seed also selects the group size, the limits and the weight of each kind of action.
 */
final class RaftSimulation {
  private static final int ACTION_COUNT = 400;
  private static final int[] VOTER_COUNTS = {1, 3, 3, 3, 4, 5, 5};
  private static final int[] WEIGHTS = {0, 1, 1, 3, 8};
  private static final int MIN_VOTERS_FOR_DISK_FAULTS = 3;

  private final SplittableRandom random;
  private final TestCluster cluster;
  private final boolean hasDiskFaults;
  private final boolean replacesProcess;
  private final List<Runnable> actions = new ArrayList<>();
  private final Map<Integer, List<TestDisk>> backupsByReplica = new TreeMap<>();
  private final List<Envelope> recordedMessages = new ArrayList<>();
  private int damagedReplicaId = RaftNode.NO_REPLICA;
  private int proposalCount;

  /**
   * With {@code replacesProcess}, the process of the first damaged disk keeps running too. With
   * {@code demotesVoters}, the group starts with three voters.
   */
  RaftSimulation(long seed, boolean replacesProcess, boolean demotesVoters) {
    this.replacesProcess = replacesProcess;
    random = new SplittableRandom(seed);
    int voterCount = demotesVoters ? 3 : VOTER_COUNTS[random.nextInt(VOTER_COUNTS.length)];
    hasDiskFaults = voterCount >= MIN_VOTERS_FOR_DISK_FAULTS && random.nextInt(5) > 0;
    RaftSettings settings =
        new RaftSettings(
            random.nextInt(RaftSettings.MIN_ELECTION_TICKS, 11),
            2 << (seed % 4),
            1 << random.nextInt(9),
            1 << random.nextInt(11),
            1 << random.nextInt(12));
    cluster = new TestCluster(voterCount, settings, random);
    cluster.demotesVoters = demotesVoters;
    cluster.networkDelayMs = createDelayDistribution();
    cluster.diskDelayMs = createDelayDistribution();
    cluster.messageObserver =
        envelope -> {
          if (envelope.isVoteRequest() || envelope.isVoteResponse() || random.nextInt(8) == 0) {
            recordedMessages.add(envelope);
          }
        };
    addClientActions();
    addProcessFaults();
    addNetworkFaults();
    if (hasDiskFaults) {
      addAction(2, () -> backUpDisk(chooseReplica()));
      addAction(2, this::damageDisk);
    }
  }

  /** Returns how often each fault and rare path occurred; throws if a property is violated. */
  Map<String, Long> run() {
    int maxIntervalBits = random.nextInt(7, 12);
    for (int i = 0; i < ACTION_COUNT; i++) {
      chooseElement(actions).run();
      cluster.advanceTime(random.nextInt(1 << random.nextInt(maxIntervalBits)));
    }
    endFaults();
    cluster.commitEntry("final");
    cluster.waitUntil(this::hasConverged);
    return cluster.eventCounts;
  }

  private void addClientActions() {
    addAction(8, () -> runOnLeaders(leader -> leader.proposeEntry("p" + proposalCount++)));
    addAction(0, () -> runOnLeaders(this::changeMembership));
    addAction(
        0,
        () ->
            runOnLeaders(
                leader -> countIf("transfer", leader.node.transferLeadership(chooseReplica().id))));
    addAction(0, () -> runOnNode(replica -> replica.writeCheckpoint(random.nextInt(4))));
    addAction(0, () -> runOnNode(replica -> replica.node.startElection()));
    addAction(0, () -> runOnNode(this::deleteIfRemoved));
    addAction(0, () -> runOnNode(this::reportCommit));
  }

  private void addProcessFaults() {
    addAction(0, () -> crashReplica(chooseReplica()));
    addAction(0, () -> chooseReplica().restart());
    addAction(0, () -> runOnNode(replica -> replica.setPaused(true)));
    addAction(0, () -> chooseReplica().setDiskStalled(true));
    addAction(12, () -> recoverReplica(chooseReplica()));
    addAction(2, () -> cluster.getReplicas().forEach(this::recoverReplica));
    addAction(
        0,
        () -> {
          if (random.nextInt(8) == 0) {
            cluster.countEvent("power loss");
            cluster.getReplicas().forEach(this::crashReplica);
          }
        });
  }

  private void addNetworkFaults() {
    addAction(0, () -> cluster.dropFilter = createLinkFilter());
    addAction(0, () -> cluster.delayFilter = createLinkFilter());
    addAction(0, () -> cluster.releaseMessages(createLinkFilter()));
    addAction(0, () -> cluster.resetConnections(chooseReplica().id));
    addAction(0, () -> runOnLeaders(this::isolateLeader));
    addAction(0, this::duplicateMessages);
    addAction(3, cluster::healNetwork);
  }

  private void addAction(int minWeight, Runnable action) {
    actions.addAll(
        Collections.nCopies(minWeight + WEIGHTS[random.nextInt(WEIGHTS.length)], action));
  }

  private void changeMembership(TestReplica leader) {
    Membership membership = leader.node.getMembership();
    int id = chooseReplica().id;
    countIf("change during a demotion", membership.hasDemotion());
    countIf("change during a replacement", membership.hasReplacement());
    if (membership.getLearnersCount() > 0 && random.nextBoolean()) {
      int learnerId = chooseElement(membership.getLearnersList());
      if (id % 2 == 0 && leader.node.replaceDemotedVoter(learnerId)) {
        cluster.countEvent("replaced demoted voter");
      } else {
        countIf("promotion", leader.node.promoteLearner(learnerId));
      }
    } else if (!Memberships.isMember(membership, id)) {
      countIf("learner", leader.node.addLearner(id));
    } else if (!hasDiskFaults || membership.getVotersCount() > MIN_VOTERS_FOR_DISK_FAULTS) {
      countIf("removal", leader.node.removeMember(id));
    }
  }

  private void deleteIfRemoved(TestReplica replica) {
    if (replica.isRemovedBy(cluster.checker.getCommittedMembership())) {
      cluster.countEvent("deletion");
      replica.deleteReplica();
    }
  }

  private void reportCommit(TestReplica reporter) {
    SnapshotMetadata applied = reporter.node.getAppliedMetadata();
    runOnLeaders(leader -> leader.node.onCommitReported(applied.getIndex(), applied.getTerm()));
  }

  private void crashReplica(TestReplica replica) {
    cluster.countEvent("crash");
    replica.crashDuringFlush(random.nextInt(3));
    if (random.nextBoolean()) {
      cluster.resetConnections(replica.id);
    }
  }

  private void recoverReplica(TestReplica replica) {
    if (!replica.isRunning()) {
      replica.restart();
    }
    replica.setPaused(false);
    replica.setDiskStalled(false);
  }

  /** Lets the others elect a successor while the leader's messages remain deliverable. */
  private void isolateLeader(TestReplica leader) {
    cluster.getReplicas().forEach(this::backUpDisk);
    cluster.delayFilter = envelope -> envelope.involves(leader.id);
    leader.proposeEntry("p" + proposalCount++);
    cluster.resetConnections(leader.id);
  }

  private void duplicateMessages() {
    int maxAge = Math.min(recordedMessages.size(), 1 << random.nextInt(3, 10));
    for (int i = 0; i < Math.min(maxAge, 8); i++) {
      cluster.deliverMessage(
          recordedMessages.get(recordedMessages.size() - 1 - random.nextInt(maxAge)));
    }
  }

  private void backUpDisk(TestReplica replica) {
    backupsByReplica.computeIfAbsent(replica.id, id -> new ArrayList<>()).add(replica.disk.copy());
  }

  /** Keeps to the fault assumption: no second disk is damaged until the first one is verified. */
  private void damageDisk() {
    if (cluster.replacedProcess != null) {
      // A replaced process is a damaged replica for as long as it runs.
      long bits = random.nextLong();
      cluster.reachesReplacedProcess = senderId -> (bits >> senderId & 1) != 0;
      return;
    }
    if (damagedReplicaId == RaftNode.NO_REPLICA || isVerified(damagedReplicaId)) {
      damagedReplicaId = chooseElement(cluster.checker.getCommittedMembership().getVotersList());
    }
    List<TestDisk> backups = backupsByReplica.get(damagedReplicaId);
    TestDisk disk = new TestDisk();
    if (backups != null && random.nextInt(4) > 0) {
      disk = random.nextBoolean() ? backups.get(backups.size() - 1) : chooseElement(backups);
    }
    countIf("damage during a demotion", cluster.checker.getCommittedMembership().hasDemotion());
    cluster.countEvent(disk.hasCheckpoint() ? "rolled-back disk" : "empty disk");
    if (replacesProcess) {
      cluster.countEvent("replaced process");
      cluster.replaceProcess(damagedReplicaId, disk.copy());
    } else {
      cluster.getReplica(damagedReplicaId).restartWithDisk(disk.copy());
    }
    if (random.nextBoolean()) {
      // The damaged replica is most dangerous when it alone reaches both sides of a partition.
      int id = damagedReplicaId;
      cluster.dropFilter = cluster.dropFilter.and(envelope -> !envelope.involves(id));
      cluster.delayFilter = cluster.delayFilter.and(envelope -> !envelope.involves(id));
      cluster.releaseMessages(envelope -> envelope.involves(id));
    }
  }

  private void endFaults() {
    cluster.stopReplacedProcess();
    cluster.healNetwork();
    cluster.releaseMessages(envelope -> true);
    cluster.networkDelayMs = () -> 1;
    cluster.diskDelayMs = () -> 1;
    cluster.getReplicas().forEach(this::recoverReplica);
    cluster.advanceTime(8L * cluster.settings.electionTicks() * TestCluster.TICK_MS);
  }

  private boolean hasConverged() {
    RaftNode leader = cluster.findLeader().orElseThrow().node;
    return !leader.getMembership().hasDemotion()
        && Memberships.listMembers(leader.getMembership()).stream()
            .allMatch(
                id ->
                    isVerified(id)
                        && cluster.getNode(id).getAppliedIndex() == leader.getLastIndex()
                        && cluster.getNode(id).getMembership().equals(leader.getMembership())
                        && cluster.getNode(id).getCachedBytes() == 0);
  }

  private boolean isVerified(int id) {
    return cluster.getNode(id) != null && cluster.getNode(id).isVerified();
  }

  private Predicate<Envelope> createLinkFilter() {
    long bits = random.nextLong();
    int id = chooseReplica().id;
    return switch (random.nextInt(6)) {
      case 0 -> envelope -> envelope.involves(id);
      case 1 ->
          envelope -> ((bits >> envelope.getSenderId() ^ bits >> envelope.receiverId()) & 1) != 0;
      case 2 -> envelope -> (bits >> (8 * envelope.getSenderId() + envelope.receiverId()) & 1) != 0;
      case 3 -> envelope -> envelope.receiverId() == id;
      case 4 ->
          envelope -> envelope.involves(id) && (envelope.isVoteRequest() || envelope.hasEntries());
      default -> envelope -> random.nextInt(5) == 0;
    };
  }

  private LongSupplier createDelayDistribution() {
    int typicalMs = 2 << random.nextInt(5);
    int outlierMs = 2 << random.nextInt(9);
    return () -> 1 + random.nextInt(random.nextInt(30) == 0 ? outlierMs : typicalMs);
  }

  private void runOnLeaders(Consumer<TestReplica> action) {
    for (TestReplica replica : cluster.getReplicas()) {
      if (replica.isResponsive() && replica.node.getRole() == Role.LEADER) {
        action.accept(replica);
      }
    }
  }

  private void runOnNode(Consumer<TestReplica> action) {
    TestReplica replica = chooseReplica();
    if (replica.isResponsive()) {
      action.accept(replica);
    }
  }

  private void countIf(String eventName, boolean occurred) {
    if (occurred) {
      cluster.countEvent(eventName);
    }
  }

  private TestReplica chooseReplica() {
    return chooseElement(cluster.getReplicas());
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
