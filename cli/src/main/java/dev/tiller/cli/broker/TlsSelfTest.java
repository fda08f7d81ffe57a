package dev.tiller.cli.broker;

import static java.util.Objects.requireNonNull;

import dev.tiller.transport.Addresses;
import dev.tiller.transport.netty.PemFiles;
import dev.tiller.transport.netty.TlsContexts;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Makes the TLS handshake that peers will make, in memory. It finds a wrong host name, authority or
 * key and an expired certificate at startup, which would otherwise appear only as an unreachable
 * broker.
 */
final class TlsSelfTest {
  private TlsSelfTest() {}

  /** Precedes the handshake, whose error names neither the clock nor the validity period. */
  static void checkValidityPeriod(Path certificateFile, Instant now) {
    try (InputStream input = PemFiles.openFile(certificateFile)) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      Instant start = certificate.getNotBefore().toInstant();
      Instant end = certificate.getNotAfter().toInstant();
      if (now.isBefore(start) || now.isAfter(end)) {
        throw new IllegalArgumentException(
            "%s is valid from %s to %s, but this machine's clock reads %s; correct the clock, or run `tiller security renew`"
                .formatted(certificateFile, start, end, now.truncatedTo(ChronoUnit.SECONDS)));
      }
    } catch (CertificateException | IOException exception) {
      throw new IllegalArgumentException(
          "cannot read the certificate " + certificateFile + ": " + exception, exception);
    }
  }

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
