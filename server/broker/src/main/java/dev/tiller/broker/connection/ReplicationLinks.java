package dev.tiller.broker.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.routing.HedgedConnection;
import dev.tiller.protocol.routing.ReconnectBackoff;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.ReplicationHello;
import dev.tiller.replication.PeerLink;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outgoing replication connections: one from each loop to each peer, opened on demand and used
 * only on that loop. Frames sent while a peer is disconnected are dropped.
 */
public final class ReplicationLinks implements PeerLink {
  /** What the links need to know about the cluster. Thread-safe. */
  public interface Directory {
    /** Returns this broker's ID. */
    int getBrokerId();

    /** Returns a peer's address, or null if it is not known. */
    @Nullable String findAddress(int brokerId);

    /** Returns the protocol version below which a peer must receive no frame, or 0. */
    default int getRequiredVersion() {
      return 0;
    }

    /** Returns the Hello with which this broker identifies itself. */
    Hello createHello();
  }

  /** The receiver of a link confirms this often that frames are arriving. */
  public static final int CONFIRMATION_INTERVAL_MS = 1000;

  /** Reconnecting is faster than waiting for TCP's retransmission backoff after a partition. */
  private static final int CONFIRMATION_TIMEOUT_MS = 4000;

  /** Below the election timeout, since a vote may be waiting for the link. */
  private static final int CONNECT_INTERVAL_MS = 500;

  private static final int MAX_CONNECT_INTERVALS = 48;

  /** Small, because heartbeats and votes wait behind the buffered entries. */
  private static final int MAX_WRITABLE_BYTES = 512 << 10;

  /** A peer that is just joining refuses a few connections. */
  private static final int REFUSALS_BEFORE_WARNING = 50;

  private static final int MIN_RECONNECT_DELAY_MS = 50;

  /** Short, because a broker has few peers, and its shards may be waiting for this one. */
  private static final int MAX_RECONNECT_DELAY_MS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicationLinks.class);

  private final List<EventLoop> loops;
  private final Network network;
  private final Directory directory;
  private final IntConsumer slowTransferListener;
  private final IntConsumer refusalListener;
  private final List<Map<Integer, Link>> linksByLoop = new ArrayList<>();

  /**
   * Creates no connection yet.
   *
   * @param slowTransferListener gets the ID of a peer that is still receiving a slow frame
   * @param refusalListener gets the ID of a peer whose connection ended before it answered the
   *     Hello
   */
  public ReplicationLinks(
      List<EventLoop> loops,
      Network network,
      Directory directory,
      IntConsumer slowTransferListener,
      IntConsumer refusalListener) {
    this.refusalListener = refusalListener;
    this.slowTransferListener = slowTransferListener;
    this.loops = loops;
    this.network = network;
    this.directory = directory;
    loops.forEach(loop -> linksByLoop.add(new HashMap<>()));
  }

  @Override
  public void send(int loopIndex, int brokerId, List<SharedBuffer> frameParts) {
    linksByLoop
        .get(loopIndex)
        .computeIfAbsent(brokerId, unused -> new Link(loopIndex, brokerId))
        .sendFrame(frameParts);
  }

  @Override
  public boolean isWritable(int loopIndex, int brokerId) {
    Link link = linksByLoop.get(loopIndex).get(brokerId);
    return link == null || link.isWritable();
  }

  private final class Link implements ConnectionHandler {
    private final int loopIndex;
    private final int peerId;
    private final EventLoop loop;
    private final ReconnectBackoff backoff;
    private @Nullable Connection connection;
    private long reconnectAtMs = Long.MIN_VALUE;
    private long confirmationDeadlineMs = Long.MAX_VALUE;
    private int refusalCount;

    /** The negotiated protocol version, or until then the lowest one that the Hello allows. */
    private int version;

    private boolean established;

    Link(int loopIndex, int peerId) {
      this.loopIndex = loopIndex;
      this.peerId = peerId;
      loop = loops.get(loopIndex);
      backoff = new ReconnectBackoff(loop, MIN_RECONNECT_DELAY_MS, MAX_RECONNECT_DELAY_MS);
    }

    void sendFrame(List<SharedBuffer> frameParts) {
      long nowMs = loop.getMonotonicMs();
      if (connection == null && nowMs >= reconnectAtMs) {
        openConnection();
      }
      if (connection != null && version < directory.getRequiredVersion()) {
        connection.close();
      } else if (connection != null) {
        connection.send(frameParts);
        closeIfUnconfirmed(connection, nowMs);
      }
    }

    boolean isWritable() {
      if (connection == null || connection.isWritable()) {
        return true;
      }
      closeIfUnconfirmed(connection, loop.getMonotonicMs());
      return false;
    }

    @Override
    public void onFrame(SharedBuffer frame) {
      if (!established && connection != null) {
        connection.setMaxWritableBytes(MAX_WRITABLE_BYTES);
      }
      established = true;
      confirmationDeadlineMs = Long.MAX_VALUE;
      try {
        ConnectionStatus response = ConnectionStatus.parseFrom(frame.copyToByteString());
        version = Math.max(version, response.getVersion());
        refusalCount = response.hasConnectionFailure() ? refusalCount + 1 : 0;
        if (refusalCount == REFUSALS_BEFORE_WARNING) {
          LOG.warn(
              "Broker {} refuses replication: {}",
              peerId,
              response.getConnectionFailure().getDetail());
        }
        if (response.getFrameInTransit()) {
          slowTransferListener.accept(peerId);
        }
      } catch (InvalidProtocolBufferException exception) {
        LOG.warn("Broker {} sent a malformed frame: {}", peerId, exception.getMessage());
      }
    }

    @Override
    public void onClosed(String reason) {
      if (!established) {
        refusalListener.accept(peerId);
      }
      connection = null;
      confirmationDeadlineMs = Long.MAX_VALUE;
      reconnectAtMs = loop.getMonotonicMs() + backoff.drawDelayMs(established && refusalCount == 0);
    }

    /** Also starts the timeout, since nothing more is sent on a link that stays unwritable. */
    private void closeIfUnconfirmed(Connection openConnection, long nowMs) {
      confirmationDeadlineMs = Math.min(confirmationDeadlineMs, nowMs + CONFIRMATION_TIMEOUT_MS);
      if (established && nowMs > confirmationDeadlineMs) {
        openConnection.close();
      }
    }

    private void openConnection() {
      String address = directory.findAddress(peerId);
      if (address == null) {
        return;
      }
      ReplicationHello.Builder replication =
          ReplicationHello.newBuilder()
              .setSourceBrokerId(directory.getBrokerId())
              .setTargetBrokerId(peerId)
              .setSourceLoopIndex(loopIndex);
      Hello hello = directory.createHello().toBuilder().setReplication(replication).build();
      connection =
          new HedgedConnection(
              loop, network, address, hello, CONNECT_INTERVAL_MS, MAX_CONNECT_INTERVALS, this);
      established = false;
      version = hello.getMinVersion();
    }
  }
}
