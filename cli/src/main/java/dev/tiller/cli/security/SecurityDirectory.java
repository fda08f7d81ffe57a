package dev.tiller.cli.security;

import java.nio.file.Path;

/** The files with which a broker encrypts and authenticates. */
public record SecurityDirectory(Path path) {
  /** Returns the PEM file of the authorities that sign broker certificates. */
  public Path getCaFile() {
    return path.resolve("ca.pem");
  }

  /** Returns the PEM file of the broker's certificate chain. */
  public Path getCertificateFile() {
    return path.resolve("broker.pem");
  }

  /** Returns the PEM file of the certificate's PKCS#8 key. */
  public Path getKeyFile() {
    return path.resolve("broker.key");
  }

  /** Returns the file of the secret that the cluster's brokers share. */
  public Path getCredentialFile() {
    return path.resolve("cluster.credential");
  }
}
