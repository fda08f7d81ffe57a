package dev.tiller.transport;

import java.net.InetSocketAddress;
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
}
