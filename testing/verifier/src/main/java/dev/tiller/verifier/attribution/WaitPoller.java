package dev.tiller.verifier.attribution;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.internal.admin.DefaultAdminClient;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.localcluster.Futures;
import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.wire.WaitReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes the wait reports of clients and brokers to a {@link WaitCollector}. Thread-safe. */
public final class WaitPoller {
  /** How often the owner calls {@link #pollReports}. */
  public static final long INTERVAL_US = 250_000;

  private static final int POLLS_PER_ADDRESS_REFRESH = 8;

  private final WaitCollector collector;
  private final @Nullable DefaultAdminClient admin;
  private final List<WaitLog> clientLogs;
  private final Map<Integer, WaitReport> lastClientReports = new HashMap<>();
  private final Map<Integer, WaitReport> lastBrokerReports = new HashMap<>();
  private final Set<Integer> pendingBrokerIds = new HashSet<>();
  private Map<Integer, String> brokerAddresses = Map.of();
  private long pollCount;

  /**
   * Starts the sampling in {@code clients}.
   *
   * @param admin queries the brokers; null in every part but one
   */
  public WaitPoller(
      WaitCollector collector, List<TillerClient> clients, @Nullable AdminClient admin) {
    this.collector = collector;
    this.admin = (DefaultAdminClient) admin;
    clientLogs =
        clients.stream().map(client -> ((DefaultClient) client).startWaitSampling()).toList();
  }

  /** Reads the clients' logs and requests those of the brokers. It does not block. */
  public synchronized void pollReports() {
    for (int index = 0; index < clientLogs.size(); index++) {
      WaitReport previous = lastClientReports.getOrDefault(index, WaitReport.getDefaultInstance());
      WaitReport report = clientLogs.get(index).createReport(previous.getLastSequence()).build();
      lastClientReports.put(index, report);
      collector.addClientReport(index, previous, report);
    }
    if (admin == null) {
      return;
    }
    if (pollCount++ % POLLS_PER_ADDRESS_REFRESH == 0) {
      Futures.addCallback(
          admin.getBrokerAddresses(), (addresses, failure) -> onAddresses(addresses));
    }
    for (Map.Entry<Integer, String> broker : brokerAddresses.entrySet()) {
      int brokerId = broker.getKey();
      if (pendingBrokerIds.add(brokerId)) {
        WaitReport previous =
            lastBrokerReports.getOrDefault(brokerId, WaitReport.getDefaultInstance());
        Futures.addCallback(
            admin.getWaitReport(broker.getValue(), previous.getLastSequence()),
            (report, failure) -> onBrokerReport(brokerId, previous, report));
      }
    }
  }

  private synchronized void onAddresses(@Nullable Map<Integer, String> addresses) {
    if (addresses != null) {
      brokerAddresses = addresses;
    }
  }

  private synchronized void onBrokerReport(
      int brokerId, WaitReport previous, @Nullable WaitReport report) {
    pendingBrokerIds.remove(brokerId);
    if (report != null) {
      lastBrokerReports.put(brokerId, report);
      collector.addBrokerReport(brokerId, previous, report);
    }
  }
}
