package dev.tiller.cli.broker;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.config.SettingValidator;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.cli.common.TypedText;
import dev.tiller.cli.security.SecurityDirectory;
import dev.tiller.gateway.GatewayConfiguration;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.transport.Addresses;
import dev.tiller.transport.netty.TlsContexts;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The validated configuration of {@code tiller broker run}. */
record RunConfiguration(
    BrokerServer.Configuration broker,
    GatewayConfiguration gateway,
    @Nullable CertificateReloader reloader) {
  static final String DEFAULT_LISTEN_ADDRESS = "127.0.0.1:7400";

  private static final int MIN_CREDENTIAL_LENGTH = 32;
  private static final Pattern LIST_SEPARATOR = Pattern.compile("[,\\s]+");

  /** Parses the values of options and settings by name. */
  static RunConfiguration parse(Map<String, String> values) {
    String dataDirectory = values.getOrDefault("data-dir", "");
    if (dataDirectory.isEmpty()) {
      throw new IllegalArgumentException("data-dir is required; pass --data-dir DIR");
    }
    String securityPath = values.getOrDefault("security-dir", "");
    SecurityDirectory security =
        securityPath.isEmpty() ? null : new SecurityDirectory(Path.of(securityPath));
    BrokerIdentity identity = parseIdentity(values, security);
    String httpListenAddress =
        values.getOrDefault("http-listen", incrementPort(identity.listenAddress()));
    boolean insecure = parseBoolean("insecure", values);
    boolean loopbackOnly = security == null && !insecure;
    checkListenAddress("listen", identity.listenAddress(), loopbackOnly);
    checkListenAddress("http-listen", httpListenAddress, loopbackOnly);
    if (httpListenAddress.equals(identity.listenAddress())) {
      throw new IllegalArgumentException(
          "listen and http-listen must differ, but both are " + httpListenAddress);
    }
    checkAdvertisedAddress(identity.advertisedAddress());
    TlsContexts tls = TlsContexts.DISABLED;
    GatewayConfiguration.Tls gatewayTls = null;
    CertificateReloader reloader = null;
    if (security != null) {
      reloader = new CertificateReloader(security, identity.advertisedAddress());
      tls = reloader.createContexts();
      gatewayTls = new GatewayConfiguration.Tls(security.getCaFile(), reloader.getCertificate());
    }
    return new RunConfiguration(
        new BrokerServer.Configuration(
            Path.of(dataDirectory), identity, parseSettings(values), tls),
        new GatewayConfiguration(httpListenAddress, identity.advertisedAddress(), gatewayTls),
        reloader);
  }

  private static BrokerIdentity parseIdentity(
      Map<String, String> values, @Nullable SecurityDirectory security) {
    String listenAddress = values.getOrDefault("listen", DEFAULT_LISTEN_ADDRESS);
    String advertisedAddress = values.getOrDefault("advertise", listenAddress);
    List<String> seeds =
        LIST_SEPARATOR
            .splitAsStream(values.getOrDefault("seeds", ""))
            .filter(seed -> !seed.isEmpty())
            .toList();
    checkAddressSyntax("listen", listenAddress);
    checkAddressSyntax("advertise", advertisedAddress);
    seeds.forEach(seed -> checkAddressSyntax("seeds", seed));
    ClusterCredential credential =
        security == null ? ClusterCredential.NONE : readCredential(security.getCredentialFile());
    return new BrokerIdentity(
        listenAddress,
        advertisedAddress,
        values.getOrDefault("zone", ""),
        seeds,
        credential,
        parseClusterId(values.getOrDefault("cluster-id", "")));
  }

  private static String parseClusterId(String value) {
    if (!value.matches("(\\p{XDigit}{16})?")) {
      throw new IllegalArgumentException(
          "cluster-id is \""
              + value
              + "\" but must be the 16 hexadecimal digits that `tiller cluster status` shows");
    }
    return value.toLowerCase(Locale.ROOT);
  }

  private static BrokerSettings parseSettings(Map<String, String> values) {
    Map<String, String> overrides = new HashMap<>(values);
    overrides.keySet().retainAll(SettingOverrides.listSettings(BrokerSettings.DEFAULT).keySet());
    return SettingValidator.parseSettings(overrides);
  }

  private static ClusterCredential readCredential(Path file) {
    String secret = ConfigurationSources.readText("the cluster credential", file).strip();
    TypedText.requireVisibleText(file.toString(), secret);
    if (secret.length() < MIN_CREDENTIAL_LENGTH) {
      throw new IllegalArgumentException(
          file + " must hold at least " + MIN_CREDENTIAL_LENGTH + " characters");
    }
    return new ClusterCredential(secret);
  }

  private static boolean parseBoolean(String name, Map<String, String> values) {
    String value = values.getOrDefault(name, "false");
    if (!value.matches("(?i)true|false")) {
      throw new IllegalArgumentException(name + " is \"" + value + "\" but must be true or false");
    }
    return Boolean.parseBoolean(value);
  }

  private static void checkListenAddress(String name, String address, boolean loopbackOnly) {
    if (!resolveHost(name, address).isLoopbackAddress() && loopbackOnly) {
      throw new IllegalArgumentException(
          name
              + " is "
              + address
              + ", which other machines can reach. Pass --security-dir (see `tiller security init`),"
              + " or --insecure to run without encryption and authentication");
    }
  }

  private static void checkAddressSyntax(String name, String address) {
    try {
      Addresses.parse(address);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(name + ": " + exception.getMessage(), exception);
    }
  }

  private static void checkAdvertisedAddress(String address) {
    InetAddress literal =
        NetUtil.createInetAddressFromIpAddressString(Addresses.parse(address).getHostString());
    if (literal != null && literal.isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "others cannot connect to the wildcard address "
              + address
              + ", so advertise must give this broker's host:port");
    }
  }

  private static InetAddress resolveHost(String name, String address) {
    checkAddressSyntax(name, address);
    InetAddress host = Addresses.resolve(address).getAddress();
    if (host == null) {
      throw new IllegalArgumentException(name + " is " + address + ", whose host is unknown");
    }
    return host;
  }

  private static String incrementPort(String address) {
    return address.substring(0, address.lastIndexOf(':') + 1)
        + (Addresses.parse(address).getPort() + 1);
  }
}
