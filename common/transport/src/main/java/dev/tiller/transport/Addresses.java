package dev.tiller.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses addresses of the form {@code host:port} or {@code [ipv6]:port}. */
public final class Addresses {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9_.-]+)):([0-9]{1,5})");
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /**
   * Returns the unresolved socket address.
   *
   * @throws IllegalArgumentException if {@code address} is malformed
   */
  public static InetSocketAddress parse(String address) {
    Matcher matcher = ADDRESS.matcher(address);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "address \"" + address + "\" must be host:port with a port from 1 to " + MAX_PORT);
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return InetSocketAddress.createUnresolved(host, port);
  }

  /** Parses an address and looks up its host, which blocks. An unknown host stays unresolved. */
  public static InetSocketAddress resolve(String address) {
    InetSocketAddress unresolved = parse(address);
    return new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
  }

  /**
   * Returns where this machine reaches its listener on {@code listenAddress}, which blocks like
   * {@link #resolve}. The host string is that of {@code advertisedAddress}, which the listener's
   * certificate covers.
   *
   * @throws IllegalArgumentException if the host of {@code listenAddress} is unknown
   */
  public static InetSocketAddress resolveLocalListener(
      String listenAddress, String advertisedAddress) {
    InetSocketAddress listener = parse(listenAddress);
    try {
      InetAddress bound = InetAddress.getByName(listener.getHostString());
      InetAddress target = bound.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : bound;
      String advertisedHost = parse(advertisedAddress).getHostString();
      return new InetSocketAddress(
          InetAddress.getByAddress(advertisedHost, target.getAddress()), listener.getPort());
    } catch (UnknownHostException exception) {
      throw new IllegalArgumentException(
          "the host of the listen address " + listenAddress + " is unknown", exception);
    }
  }
}
