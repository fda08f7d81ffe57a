package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.sleepMs;

import dev.tiller.historychecker.ProxyNetwork.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Faults of the links between brokers, and between brokers and the Java clients, which are node 0.
 */
final class NetworkFaults {
  private final Context context;
  private final ProxyNetwork network;
  private final MinorityProbes minorityProbes;

  NetworkFaults(Context context, MinorityProbes minorityProbes) {
    this.context = context;
    this.minorityProbes = minorityProbes;
    network = context.cluster.network;
  }

  void injectFault(
      Fault fault,
      List<Integer> targets,
      List<Integer> others,
      Random random,
      History.Event event) {
    int durationMs = 2000 + random.nextInt(6000);
    boolean reset = random.nextInt(3) == 0;
    event.put("reset", reset);
    switch (fault) {
      case ISOLATE, ISOLATE_CONTROLLER, PARTITION_TWO -> {
        List<Runnable> probes =
            minorityProbes.prepareProbes(new Random(random.nextLong()), targets);
        List<Integer> majority = new ArrayList<>(others);
        if (random.nextBoolean()) {
          majority.add(
              0); // The Java clients are on the majority side; otherwise they reach both sides.
        }
        Set<Link> links = createLinks(targets, majority);
        links.addAll(createLinks(majority, targets));
        network.setBlockedLinks(links, reset);
        sleepMs(50);
        event.put("majority", majority).put("blocked_from", context.history.getMicros());
        probes.forEach(context::startTrackedTask);
        sleepMs(4000 + durationMs);
        event.put("blocked_until", context.history.getMicros());
      }
      case PARTITION_ONE_WAY -> {
        Set<Link> links =
            random.nextBoolean() ? createLinks(targets, others) : createLinks(others, targets);
        event.put("links", links);
        network.setBlockedLinks(links, false);
        sleepMs(durationMs);
      }
      case PARTITION_LINKS -> {
        Set<Link> links = chooseSymmetricLinks(targets.size(), random);
        event.put("links", links);
        network.setBlockedLinks(links, reset);
        sleepMs(durationMs);
      }
      case FLAP_LINKS -> flapLinks(targets.size(), random);
      case CUT_LINK, CUT_CLIENT_LINK, BLOCK_INBOUND, BLOCK_OUTBOUND, CUT_ALL_BUT_ONE -> {
        Set<Link> links = chooseFirewalledLinks(fault, targets, others, random);
        event.put("links", links);
        network.setBlockedLinks(links, reset, true);
        sleepMs(10_000 + durationMs);
      }
      case RESET_CLIENTS -> {
        for (int index = 0; index < 6; index++) {
          network.setBlockedLinks(
              createLinks(targets, List.of(0)), false); // Withholds replies only.
          sleepMs(150);
          network.setBlockedLinks(createLinks(List.of(0), targets), true);
          network.setBlockedLinks(Set.of(), false);
          sleepMs(600);
        }
      }
      default -> throw new IllegalArgumentException(fault + " is not a network fault");
    }
  }

  private void flapLinks(int brokerCount, Random random) {
    for (int index = 0; index < 12; index++) {
      Set<Link> links = new HashSet<>();
      for (int linkIndex = 0; linkIndex < brokerCount; linkIndex++) {
        links.add(new Link(random.nextInt(brokerCount + 1), random.nextInt(brokerCount + 1)));
      }
      network.setBlockedLinks(links, false);
      sleepMs(50 + random.nextInt(random.nextBoolean() ? 300 : 1800));
      network.setBlockedLinks(links, random.nextBoolean());
    }
  }

  private static Set<Link> chooseSymmetricLinks(int brokerCount, Random random) {
    Set<Link> links = new HashSet<>();
    for (int source = 0; source <= brokerCount; source++) {
      for (int destination = source + 1; destination <= brokerCount; destination++) {
        if (random.nextInt(3) == 0) {
          links.addAll(List.of(new Link(source, destination), new Link(destination, source)));
        }
      }
    }
    return links;
  }

  private static Set<Link> chooseFirewalledLinks(
      Fault fault, List<Integer> targets, List<Integer> others, Random random) {
    List<Integer> peers =
        switch (fault) {
          case CUT_LINK -> others.subList(0, 1);
          case CUT_CLIENT_LINK -> List.of(0);
          case CUT_ALL_BUT_ONE -> others.subList(1, others.size());
          default -> Stream.concat(others.stream(), Stream.of(0)).toList();
        };
    Set<Link> links = new HashSet<>();
    if (fault != Fault.BLOCK_INBOUND) {
      links.addAll(createLinks(targets, peers));
    }
    if (fault != Fault.BLOCK_OUTBOUND && (fault != Fault.CUT_LINK || random.nextBoolean())) {
      links.addAll(createLinks(peers, targets));
    }
    return links;
  }

  private static Set<Link> createLinks(List<Integer> sources, List<Integer> destinations) {
    Set<Link> links = new HashSet<>();
    sources.forEach(
        source -> destinations.forEach(destination -> links.add(new Link(source, destination))));
    return links;
  }
}
