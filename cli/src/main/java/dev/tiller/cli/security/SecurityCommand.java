package dev.tiller.cli.security;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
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

  @Spec private CommandSpec spec;

  static final class CertificateOptions {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Where the files are kept.")
    Path directory;

    @Option(
        names = "--hosts",
        split = "\\s*,\\s*",
        splitSynopsisLabel = ",",
        paramLabel = "HOST",
        defaultValue = "localhost,127.0.0.1",
        description =
            "Names, *.domain patterns and IP addresses of the brokers (default: ${DEFAULT-VALUE}).")
    List<String> hosts;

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

  @Command(
      name = "init",
      description =
          "Create an authority, a broker certificate, the cluster credential and the root token.",
      footerHeading = "%nExamples:%n",
      footer = "  tiller security init --dir security --hosts '*.tiller.example.com'")
  void createFiles(@Mixin CertificateOptions options) throws GeneralSecurityException, IOException {
    new SecurityFiles(options.directory).createFiles(options.hosts, options.getValidity());
    printFiles(options);
  }

  @Command(
      name = "renew",
      description = "Issue a new broker certificate, for other hosts or a later expiry.",
      footerHeading = "%nExamples:%n",
      footer = "  tiller security renew --dir security --hosts '*.tiller.example.com'")
  void renewCertificate(@Mixin CertificateOptions options)
      throws GeneralSecurityException, IOException {
    new SecurityFiles(options.directory).renewCertificate(options.hosts, options.getValidity());
    printFiles(options);
  }

  private void printFiles(CertificateOptions options) {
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
    output.println("Brokers:   --security-dir " + files.getBrokerDirectory().path());
    output.println(
        "Operators: --tls-ca " + files.getCaFile() + " --token-file " + files.getRootTokenFile());
    output.println(
        "Keep "
            + files.getCaKeyFile()
            + " off the brokers; only `tiller security renew` needs it.");
  }
}
