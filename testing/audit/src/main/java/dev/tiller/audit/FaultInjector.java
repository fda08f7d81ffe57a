package dev.tiller.audit;

import dev.tiller.audit.History.Outage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Injects one fault at a time, in shuffled rounds of every kind, on the calling thread. */
final class FaultInjector {
  private enum Fault {
    KILL_ONE,
    KILL_MAJORITY,
    KILL_ALL,
    PAUSE_ONE,
    PAUSE_MAJORITY,
    EMPTY_DISK,
    ROLL_BACK_DISK,
    KILL_ALL_AND_ROLL_BACK_DISK,
    DRAIN_AND_KILL
  }

  private static final int REPLICA_COUNT = 3;

  private final Cluster cluster;
  private final TillerClient client;
  private final History history;
  private final Random random;

  FaultInjector(Cluster cluster, History history, long seed) {
    this.cluster = cluster;
    this.history = history;
    client =
        TillerClient.builder(cluster.getBootstrap()).requestTimeout(Duration.ofSeconds(20)).build();
    random = new Random(seed);
  }

  void injectFaults(Duration duration) {
    long deadlineNs = System.nanoTime() + duration.toNanos();
    List<Fault> round = new ArrayList<>();
    List<Integer> brokers =
        new ArrayList<>(IntStream.range(0, cluster.getBrokerCount()).boxed().toList());
    for (int faultCount = 0;
        faultCount < Fault.values().length || System.nanoTime() < deadlineNs;
        faultCount++) {
      if (round.isEmpty()) {
        round.addAll(List.of(Fault.values()));
        Collections.shuffle(round, random);
      }
      for (int index = 0; index < 4; index++) {
        Requests.sleepMs(500);
        changeShard(index == 3);
        if (index % 2 == 1) {
          moveReplica();
        }
      }
      Requests.sleepMs(random.nextLong(300));
      Collections.shuffle(brokers, random);
      printOverloadCounts();
      Fault fault = round.remove(0);
      System.err.printf("%d ns: %s, broker order %s%n", System.nanoTime(), fault, brokers);
      injectFault(fault, brokers);
      cluster.waitUntilReady();
    }
  }

  /** Shows whether the load reaches the commit budget. A broker counts from its last start. */
  private void printOverloadCounts() {
    List<Double> counts =
        IntStream.range(0, cluster.getBrokerCount())
            .mapToObj(cluster::getAddress)
            .map(
                address ->
                    Requests.retryRequest(() -> client.getAdminClient().getBrokerMetrics(address)))
            .map(metrics -> metrics.values().getOrDefault("tiller.commits.overloaded", Double.NaN))
            .toList();
    System.err.println("commits refused as OVERLOADED, by broker: " + counts);
  }

  private void injectFault(Fault fault, List<Integer> brokers) {
    List<Integer> minority = brokers.subList(0, 1);
    List<Integer> majority = brokers.subList(1, brokers.size()); // A majority of every shard.
    switch (fault) {
      case KILL_ONE -> killBrokers(minority, () -> probeAvailability(Promise.AVAILABILITY));
      case KILL_MAJORITY -> killBrokers(majority, this::recordOutage);
      case KILL_ALL -> killBrokers(brokers, () -> {});
      case PAUSE_ONE -> pauseBrokers(minority, () -> probeAvailability(Promise.AVAILABILITY));
      case PAUSE_MAJORITY -> pauseBrokers(majority, this::recordOutage);
      case EMPTY_DISK ->
          killBrokers(
              minority,
              () ->
                  cluster.runCommand(
                      "find",
                      cluster.getDataDirectory(brokers.get(0)),
                      "-mindepth",
                      "1",
                      "-delete"));
      case ROLL_BACK_DISK -> rollBackDisk(minority);
      case KILL_ALL_AND_ROLL_BACK_DISK -> rollBackDisk(brokers);
      case DRAIN_AND_KILL -> {
        if (brokers.size() > REPLICA_COUNT) {
          drainAndKillBrokers(brokers.subList(0, 2));
        }
      }
    }
  }

  /** Drains the first of two brokers, after which every shard has a majority without both. */
  private void drainAndKillBrokers(List<Integer> brokers) {
    AdminClient admin = client.getAdminClient();
    int index = brokers.get(0);
    int brokerId = describeBroker(index).brokerId();
    history.addProbe(
        Promise.DRAIN,
        "drain of broker " + brokerId,
        History.OK,
        Requests.awaitFinalOutcome(() -> admin.drainBroker(brokerId)));
    Requests.waitUntil(
        "broker " + brokerId + " is drained", () -> describeBroker(index).replicaCount() == 0);
    killBrokers(brokers, () -> probeAvailability(Promise.DRAIN));
    Requests.awaitFinalOutcome(() -> admin.cancelDrain(brokerId));
  }

  private ClusterStatus.Broker describeBroker(int index) {
    return Requests.retryRequest(() -> client.getAdminClient().getClusterStatus(false))
        .brokers()
        .stream()
        .filter(broker -> broker.address().equals(cluster.getAddress(index)))
        .findFirst()
        .orElseThrow();
  }

  /** Copies the first broker's directory, and later restores it while {@code brokers} are dead. */
  private void rollBackDisk(List<Integer> brokers) {
    String directory = cluster.getDataDirectory(brokers.get(0));
    String backup = directory + ".backup";
    pauseBrokers(
        brokers.subList(0, 1),
        () -> {
          Requests.sleepMs(200); // Lets system calls that are in progress finish.
          cluster.runCommand("cp", "-a", "--sparse=always", directory, backup);
        });
    Requests.sleepMs(2000);
    cluster.waitUntilReady();
    killBrokers(
        brokers,
        () -> {
          cluster.runCommand("rm", "-r", directory);
          cluster.runCommand("mv", backup, directory);
        });
  }

  private void killBrokers(List<Integer> brokers, Runnable duringFault) {
    brokers.forEach(index -> cluster.signalBroker(index, "KILL"));
    brokers.forEach(cluster::waitForExit);
    duringFault.run();
    brokers.forEach(cluster::restartBroker);
  }

  private void pauseBrokers(List<Integer> brokers, Runnable duringFault) {
    brokers.forEach(index -> cluster.signalBroker(index, "STOP"));
    duringFault.run();
    brokers.forEach(index -> cluster.signalBroker(index, "CONT"));
  }

  private void recordOutage() {
    Requests.sleepMs(20); // Signal delivery is asynchronous.
    long startNs = System.nanoTime();
    Requests.sleepMs(1500 + random.nextLong(2500));
    history.add(new Outage(startNs, System.nanoTime()));
  }

  private void probeAvailability(Promise promise) {
    Requests.sleepMs(500 + random.nextLong(2500));
    for (String queue : Requests.QUEUES) {
      String key = Integer.toString(random.nextInt(Requests.KEY_COUNT));
      String outcome =
          Requests.awaitReply(client.getLowLevelClient().readState(queue, key)).outcome();
      history.addProbe(
          promise,
          "read of " + queue + "/" + key + " with one replica down: " + outcome,
          true,
          History.isSuccess(outcome));
    }
  }

  /** Starts to move a replica of a random shard, unless every broker has one. */
  private void moveReplica() {
    AdminClient admin = client.getAdminClient();
    ClusterStatus status = Requests.retryRequest(() -> admin.getClusterStatus(true));
    ClusterStatus.Shard shard = status.shards().get(random.nextInt(status.shards().size()));
    int sourceId = shard.replicaIds().get(random.nextInt(shard.replicaIds().size()));
    for (ClusterStatus.Broker target : status.brokers()) {
      if (!shard.replicaIds().contains(target.brokerId())) {
        String outcome =
            Requests.awaitReply(admin.moveReplica(shard.shardId(), sourceId, target.brokerId()))
                .outcome();
        System.err.printf("move of shard %d: %s%n", shard.shardId(), outcome);
        return;
      }
    }
  }

  private void changeShard(boolean split) {
    AdminClient admin = client.getAdminClient();
    List<ClusterStatus.Shard> shards =
        Requests.retryRequest(() -> admin.getClusterStatus(true)).shards();
    if (split) {
      int shardId =
          shards.stream()
              .filter(shard -> shard.shardId() != 0)
              .max(Comparator.comparingLong(ClusterStatus.Shard::operationsPerSecond))
              .orElseThrow()
              .shardId();
      System.err.printf(
          "split of shard %d among %d: %s%n",
          shardId, shards.size(), Requests.awaitReply(admin.splitShard(shardId)).outcome());
    } else {
      ClusterStatus.Shard shard = shards.get(random.nextInt(shards.size()));
      List<Integer> followers =
          shard.replicaIds().stream().filter(id -> id != shard.leaderId()).toList();
      System.err.printf(
          "leader transfer of shard %d: %s%n",
          shard.shardId(),
          Requests.awaitReply(
                  admin.transferLeader(
                      shard.shardId(), followers.get(random.nextInt(followers.size()))))
              .outcome());
    }
  }
}
