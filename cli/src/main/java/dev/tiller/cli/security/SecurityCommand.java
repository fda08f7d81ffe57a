package dev.tiller.cli.security;

import static dev.tiller.cli.security.CertificateAuthority.toGeneralName;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tiller security}. */
@Command(name = "security", description = "Create a cluster's certificates and first token.")
public final class SecurityCommand {
  private static final int MAX_VALID_DAYS = 3650;
  private static final String HOST_SEPARATOR = "\\s*,\\s*";

  @Spec private CommandSpec spec;

  static final class CertificateOptions {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Where the files are kept.")
    Path directory;

    @Option(
        names = "--valid-days",
        paramLabel = "N",
        defaultValue = "730",
        description = "Validity of the broker certificate (default: ${DEFAULT-VALUE}).")
    int validDays;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    Duration getValidity() {
      if (validDays < 1 || validDays > MAX_VALID_DAYS) {
        throw new IllegalArgumentException(
            "--valid-days is " + validDays + " but must be from 1 to " + MAX_VALID_DAYS);
      }
      return Duration.ofDays(validDays);
    }
  }

  static final class HostChanges {
    @Option(
        names = "--hosts",
        split = HOST_SEPARATOR,
        splitSynopsisLabel = ",",
        paramLabel = "HOST",
        description = "Names, *.domain patterns and IP addresses to add.")
    List<String> addedHosts = new ArrayList<>();

    @Option(
        names = "--remove-hosts",
        split = HOST_SEPARATOR,
        splitSynopsisLabel = ",",
        paramLabel = "HOST",
        description = "Hosts of the current certificate to omit.")
    List<String> removedHosts = new ArrayList<>();

    List<String> applyChanges(List<String> currentHosts) {
      List<String> hosts = new ArrayList<>(currentHosts);
      for (String removed : removedHosts) {
        if (!hosts.removeIf(host -> toGeneralName(host).equals(toGeneralName(removed)))) {
          throw new IllegalArgumentException(
              "--remove-hosts has %s, but the certificate covers %s".formatted(removed, hosts));
        }
      }
      hosts.addAll(addedHosts);
      return hosts;
    }
  }

  @Command(
      name = "init",
      description =
          "Create an authority, a broker certificate, the cluster credential and the root token.",
      footerHeading = "%nExamples:%n",
      footer = "  tiller security init --dir security --hosts '*.tiller.example.com'")
  void createFiles(
      @Mixin CertificateOptions options,
      @Option(
              names = "--hosts",
              split = HOST_SEPARATOR,
              splitSynopsisLabel = ",",
              paramLabel = "HOST",
              defaultValue = "localhost,127.0.0.1",
              description =
                  "Names, *.domain patterns and IP addresses of the brokers (default: ${DEFAULT-VALUE}).")
          List<String> hosts)
      throws GeneralSecurityException, IOException {
    new SecurityFiles(options.directory).createFiles(hosts, options.getValidity());
    printFiles(options);
  }

  @Command(
      name = "renew",
      description = "Issue a new broker certificate, which keeps the hosts of the current one.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  tiller security renew --dir security",
        "  tiller security renew --dir security --hosts '*.west.example.com'"
      })
  void renewCertificate(@Mixin CertificateOptions options, @Mixin HostChanges changes)
      throws GeneralSecurityException, IOException {
    SecurityFiles files = new SecurityFiles(options.directory);
    files.renewCertificate(changes.applyChanges(files.readHosts()), options.getValidity());
    printFiles(options);
  }

  private void printFiles(CertificateOptions options) throws GeneralSecurityException, IOException {
    SecurityFiles files = new SecurityFiles(options.directory);
    PrintWriter output = spec.commandLine().getOut();
    if (options.json) {
      output.println(
          JsonNodeFactory.instance
              .objectNode()
              .put("security_dir", files.getBrokerDirectory().path().toString())
              .put("ca_file", files.getCaFile().toString())
              .put("ca_key_file", files.getCaKeyFile().toString())
              .put("root_token_file", files.getRootTokenFile().toString()));
      return;
    }
    output.println("Hosts:     " + String.join(", ", files.readHosts()));
    output.println("Brokers:   --security-dir " + files.getBrokerDirectory().path());
    output.println(
        "Operators: --tls-ca " + files.getCaFile() + " --token-file " + files.getRootTokenFile());
    output.println(
        "Keep "
            + files.getCaKeyFile()
            + " off the brokers; only `tiller security renew` needs it.");
  }
}
