package dev.tiller.cli.broker;

import dev.tiller.cli.security.SecurityDirectory;
import dev.tiller.transport.netty.ServerCertificate;
import dev.tiller.transport.netty.TlsContexts;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the last valid certificate of a security directory. The authority is read only once. */
final class CertificateReloader {
  private static final long RELOAD_INTERVAL_S = 5;
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  private final SecurityDirectory directory;
  private final String advertisedAddress;
  private final TlsContexts clientContexts;
  private final ServerCertificate certificate;
  private String lastError = "";

  /** Throws an {@link IllegalArgumentException} if the files are not valid for the address. */
  CertificateReloader(SecurityDirectory directory, String advertisedAddress) {
    this.directory = directory;
    this.advertisedAddress = advertisedAddress;
    clientContexts = TlsContexts.forClient(directory.getCaFile());
    certificate = readCertificate();
    checkCertificate(certificate);
  }

  ServerCertificate getCertificate() {
    return certificate;
  }

  TlsContexts createContexts() {
    return clientContexts.withServer(certificate);
  }

  /** Returns the time until the served chain expires, which is negative afterwards. */
  Duration getRemainingValidity() {
    return certificate.getChain().stream()
        .map(member -> Duration.between(Instant.now(), member.getNotAfter().toInstant()))
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Starts a daemon thread that reloads the files and warns of the expiry. */
  @SuppressWarnings("FutureReturnValueIgnored") // The tasks end with the process.
  void startReloading() {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("certificate", true));
    executor.scheduleWithFixedDelay(
        this::reloadCertificate, RELOAD_INTERVAL_S, RELOAD_INTERVAL_S, TimeUnit.SECONDS);
    executor.scheduleWithFixedDelay(this::warnOfExpiry, 0, 1, TimeUnit.DAYS);
  }

  void reloadCertificate() {
    try {
      ServerCertificate candidate = readCertificate();
      if (!candidate.getChain().equals(certificate.getChain())) {
        checkCertificate(candidate);
        certificate.replaceWith(candidate);
        getLogger().info("Serving a new certificate, which expires at {}", formatExpiry());
      }
      lastError = "";
    } catch (RuntimeException exception) {
      // The message of an invalid period ends with the current time.
      String error = exception.toString().replaceFirst("clock reads .*", "");
      if (!error.equals(lastError)) {
        getLogger().warn("Keeping the previous certificate: {}", exception.getMessage());
      }
      lastError = error;
    }
  }

  private void warnOfExpiry() {
    if (getRemainingValidity().compareTo(WARNING_PERIOD) < 0) {
      getLogger()
          .warn("The certificate expires at {}; run `tiller security renew`", formatExpiry());
    }
  }

  private String formatExpiry() {
    return certificate.getChain().get(0).getNotAfter().toInstant().toString();
  }

  private ServerCertificate readCertificate() {
    return new ServerCertificate(directory.getCertificateFile(), directory.getKeyFile());
  }

  private void checkCertificate(ServerCertificate candidate) {
    TlsSelfTest.checkValidityPeriod(directory.getCertificateFile(), Instant.now());
    TlsSelfTest.checkHandshake(clientContexts.withServer(candidate), advertisedAddress);
  }

  /** The constructor runs before the logging is configured. */
  private static Logger getLogger() {
    return LoggerFactory.getLogger(CertificateReloader.class);
  }
}
