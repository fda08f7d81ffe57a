package dev.tiller.cli.broker;

import static java.util.Objects.requireNonNull;

import dev.tiller.transport.Addresses;
import dev.tiller.transport.netty.TlsContexts;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.net.InetSocketAddress;

/**
 * Makes the TLS handshake that peers will make, in memory. It finds a wrong host name, authority or
 * key and an expired certificate at startup, which would otherwise appear only as an unreachable
 * broker.
 */
final class TlsSelfTest {
  private TlsSelfTest() {}

  static void checkHandshake(TlsContexts tls, String advertisedAddress) {
    InetSocketAddress address = Addresses.parse(advertisedAddress);
    EmbeddedChannel client = new EmbeddedChannel();
    EmbeddedChannel server = new EmbeddedChannel();
    try {
      server.pipeline().addLast(requireNonNull(tls.server()).newHandler(server.alloc()));
      client
          .pipeline()
          .addLast(
              requireNonNull(tls.client())
                  .newHandler(client.alloc(), address.getHostString(), address.getPort()));
      while (!client.outboundMessages().isEmpty()) {
        transferRecords(client, server);
        transferRecords(server, client);
      }
    } catch (DecoderException exception) {
      throw new IllegalArgumentException(
          "the files in security-dir are not valid for the advertised address %s (%s); see `tiller security renew --help`"
              .formatted(advertisedAddress, exception.getMessage()),
          exception);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.outboundMessages().remove());
    }
  }
}
