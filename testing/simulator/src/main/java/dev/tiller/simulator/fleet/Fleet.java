package dev.tiller.simulator.fleet;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.network.FrameCounts;
import dev.tiller.simulator.network.LinkModel;
import dev.tiller.simulator.network.SimulatedNetwork;
import dev.tiller.simulator.runtime.Hardware;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.runtime.SimulatedThread;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An initialized cluster of production brokers on simulated machines of unequal speed. */
final class Fleet {
  private static final Logger LOG = LoggerFactory.getLogger(Fleet.class);
  private static final int ZONE_COUNT = 3;
  private static final int CLIENT_WAKEUP_NANOS = 100_000;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final ClientSettings.Tuning clientTuning;
  private final FrameCounts frameCounts = new FrameCounts(host -> host.startsWith("broker"));
  private final List<String> addresses;
  private final List<String> clientHosts = new ArrayList<>();
  private final List<FleetBroker> brokers = new ArrayList<>();

  Fleet(Scheduler scheduler, FleetSpec spec, LinkModel links) {
    this.scheduler = scheduler;
    clientTuning = ScaledSettings.createClientTuning(spec);
    network = new SimulatedNetwork(scheduler, links);
    network.startCounting(frameCounts);
    addresses =
        IntStream.rangeClosed(1, spec.brokerCount())
            .mapToObj(number -> "broker" + number + ":1")
            .toList();
    BrokerSettings settings = ScaledSettings.createBrokerSettings(spec);
    for (double speed : drawSpeeds(spec)) {
      startBroker(settings, speed, CostModel.createHardware(spec, speed));
    }
    TillerClient operator = createClient(createClientThread("operator"));
    awaitResult(operator.getAdminClient().initCluster(addresses, ClusterOptions.DEFAULT));
  }

  SimulatedThread createClientThread(String host) {
    clientHosts.add(host);
    return new SimulatedProcess(scheduler, host).createThread(CLIENT_WAKEUP_NANOS);
  }

  /** Creates a production client with the timeouts and the send buffer of a benchmark. */
  TillerClient createClient(SimulatedThread thread) {
    ClientSettings settings =
        new ClientSettings(
            listSeedAddresses(),
            "",
            Duration.ofMinutes(1).toMillis(),
            Duration.ofHours(1).toMillis(),
            512 << 20,
            0,
            RouterSettings.DEFAULT,
            clientTuning);
    return new DefaultClient(
        new ClientEnvironment(
            thread, network, scheduler.getRandom().split(), thread, () -> true, () -> {}),
        settings);
  }

  /** Runs the simulation until {@code future} succeeds. */
  void awaitResult(CompletableFuture<?> future) {
    scheduler.runUntil(
        future::isDone, SimulatedCluster.PROGRESS_TIMEOUT_MS, () -> "a request never completed");
    try {
      future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TillerException cause ? cause : e;
    }
  }

  /** Implements {@code RequestPipeline.Runner} in simulated time. */
  void runRequests(long count, int maxInFlight, LongFunction<CompletableFuture<?>> request) {
    for (long first = 0; first < count; first += maxInFlight) {
      awaitResult(
          CompletableFuture.allOf(
              LongStream.range(first, Math.min(count, first + maxInFlight))
                  .mapToObj(request)
                  .toArray(CompletableFuture[]::new)));
    }
  }

  /** Returns the broker that has used the most CPU time. */
  SimulatedBroker findBusiestBroker() {
    return Collections.max(
            brokers,
            Comparator.comparingLong(broker -> broker.hardware().cores().getMeanUsedNanos()))
        .machine();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The handover ends at its deadline at the latest.
  void injectFault(FleetFault.Kind kind) {
    SimulatedBroker target = findBusiestBroker();
    LOG.info("Injecting {} into {}", kind, target);
    List<String> hosts = brokers.stream().map(broker -> broker.machine().toString()).toList();
    int zoneIndex = hosts.indexOf(target.toString()) % ZONE_COUNT;
    switch (kind) {
      case KILL -> target.crashProcess(false);
      case PAUSE -> target.getProcess().pauseForMs(FleetFault.DURATION_MS);
      case PARTITION -> isolateHosts(List.of(target.toString()), hosts);
      case ZONE_PARTITION ->
          isolateHosts(
              IntStream.range(0, hosts.size())
                  .filter(index -> index % ZONE_COUNT == zoneIndex)
                  .mapToObj(hosts::get)
                  .toList(),
              hosts);
      case STOP ->
          Objects.requireNonNull(target.findBroker())
              .getControlAgent()
              .handOverLeadership()
              .thenRun(() -> scheduler.scheduleAfterMs(1, () -> target.crashProcess(false)));
    }
  }

  private void isolateHosts(List<String> isolatedHosts, List<String> brokerHosts) {
    List<String> otherHosts = new ArrayList<>(brokerHosts);
    otherHosts.removeAll(isolatedHosts);
    otherHosts.addAll(clientHosts);
    for (String isolatedHost : isolatedHosts) {
      for (String otherHost : otherHosts) {
        network.blockPath(isolatedHost, otherHost, FleetFault.DURATION_MS);
        network.blockPath(otherHost, isolatedHost, FleetFault.DURATION_MS);
      }
    }
  }

  SimulatedBroker getBroker(int index) {
    return brokers.get(index).machine();
  }

  /** Passes the activity of the next {@code durationMs} to {@code consumer} when they end. */
  void measureActivity(long durationMs, Consumer<FleetActivity> consumer) {
    List<FleetBroker.Sample> samples = brokers.stream().map(FleetBroker::takeSample).toList();
    Map<String, Double> startFrames = frameCounts.computeIncreases(Map.of());
    scheduler.scheduleAfterMs(
        durationMs,
        () -> {
          List<BrokerActivity> activities = new ArrayList<>();
          for (int index = 0; index < brokers.size(); index++) {
            activities.add(
                brokers.get(index).measureActivity(samples.get(index), durationMs * 1e6));
          }
          consumer.accept(
              new FleetActivity(
                  durationMs / 1e3, activities, frameCounts.computeIncreases(startFrames)));
        });
  }

  private void startBroker(BrokerSettings settings, double speed, Hardware hardware) {
    int index = brokers.size();
    String address = addresses.get(index);
    MeterRegistry meters = new SimpleMeterRegistry();
    SimulatedBroker machine =
        new SimulatedBroker(
            new SimulatedBroker.SharedEnvironment(scheduler, network, settings, meters),
            "broker" + (index + 1),
            new BrokerIdentity(
                address,
                address,
                "zone" + index % ZONE_COUNT,
                listSeedAddresses(),
                ClusterCredential.NONE),
            hardware);
    machine.startProcess();
    brokers.add(new FleetBroker(machine, speed, hardware, meters));
  }

  private List<String> listSeedAddresses() {
    return addresses.subList(0, Math.min(ZONE_COUNT, addresses.size()));
  }

  /** Returns a geometric progression around 1 in random order. */
  private static List<Double> drawSpeeds(FleetSpec spec) {
    List<Double> speeds = new ArrayList<>();
    int lastIndex = spec.brokerCount() - 1;
    for (int index = 0; index <= lastIndex; index++) {
      speeds.add(Math.pow(spec.speedRatio(), (index - lastIndex / 2.0) / Math.max(1, lastIndex)));
    }
    Collections.shuffle(speeds, new Random(spec.seed()));
    return speeds;
  }
}
