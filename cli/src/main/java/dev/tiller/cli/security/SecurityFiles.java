package dev.tiller.cli.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.transport.netty.PemFiles;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/**
 * A cluster's authority, root token and broker files in one directory. Only their owner can read
 * the files with secrets.
 */
public record SecurityFiles(Path directory) {
  /** Returns the certificate that clients trust. */
  public Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  /** Returns the key that signs broker certificates. No broker needs it. */
  public Path getCaKeyFile() {
    return directory.resolve("ca.key");
  }

  public Path getRootTokenFile() {
    return directory.resolve("root.token");
  }

  public String readRootToken() throws IOException {
    return Files.readString(getRootTokenFile()).strip();
  }

  /** Returns the directory that each broker gets a copy of. */
  public SecurityDirectory getBrokerDirectory() {
    return new SecurityDirectory(directory.resolve("broker"));
  }

  /** Creates all files, refusing to replace those of an existing cluster. */
  public void createFiles(List<String> hosts, Duration validity)
      throws GeneralSecurityException, IOException {
    SecurityDirectory broker = getBrokerDirectory();
    for (Path path : List.of(getCaFile(), getCaKeyFile(), getRootTokenFile(), broker.path())) {
      if (Files.exists(path)) {
        throw new IllegalArgumentException(
            path
                + " exists; choose another directory, or use `tiller security renew` for a new broker certificate");
      }
    }
    CertificateAuthority authority = CertificateAuthority.generateAuthority();
    writeBrokerCertificate(authority, hosts, validity);
    writeCertificate(getCaFile(), authority.certificate());
    writeCertificate(broker.getCaFile(), authority.certificate());
    writeSecret(getCaKeyFile(), encodePem(new JcaPKCS8Generator(authority.key(), null)));
    ClusterCredential credential = ClusterCredential.generate();
    writeSecret(broker.getCredentialFile(), credential.secret() + "\n");
    writeSecret(getRootTokenFile(), credential.deriveRootToken() + "\n");
    syncFile(directory.resolve(".."));
  }

  /** Returns the hosts of the broker certificate, or none if its file does not exist. */
  List<String> readHosts() throws GeneralSecurityException, IOException {
    Path file = getBrokerDirectory().getCertificateFile();
    return Files.notExists(file)
        ? List.of()
        : CertificateAuthority.listHosts(readPem(file, X509CertificateHolder.class));
  }

  /** Replaces the broker certificate and its key, keeping the authority and the credential. */
  public void renewCertificate(List<String> hosts, Duration validity)
      throws GeneralSecurityException, IOException {
    CertificateAuthority authority =
        new CertificateAuthority(
            readPem(getCaFile(), X509CertificateHolder.class),
            new JcaPEMKeyConverter().getPrivateKey(readPem(getCaKeyFile(), PrivateKeyInfo.class)));
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException(
          getBrokerDirectory().getCertificateFile() + " would cover no host; pass --hosts");
    }
    writeBrokerCertificate(authority, hosts, validity);
  }

  private void writeBrokerCertificate(
      CertificateAuthority authority, List<String> hosts, Duration validity)
      throws GeneralSecurityException, IOException {
    KeyPair keys = CertificateAuthority.generateKeyPair();
    X509CertificateHolder certificate =
        authority.issueCertificate(keys.getPublic(), hosts, validity);
    SecurityDirectory broker = getBrokerDirectory();
    Files.createDirectories(broker.path());
    writeSecret(broker.getKeyFile(), encodePem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    writeCertificate(broker.getCertificateFile(), certificate);
  }

  /** A temporary file is created readable by its owner only, and keeps that mode when renamed. */
  private void writeSecret(Path file, String content) throws IOException {
    replaceFile(file, Files.writeString(Files.createTempFile(directory, "secret", null), content));
  }

  private static void writeCertificate(Path file, X509CertificateHolder certificate)
      throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    replaceFile(file, Files.writeString(temporaryFile, encodePem(certificate)));
  }

  /** After a power loss, {@code file} is whole, and new if this has returned. */
  private static void replaceFile(Path file, Path temporaryFile) throws IOException {
    syncFile(temporaryFile);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    syncFile(requireNonNull(file.toAbsolutePath().getParent()));
  }

  private static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static String encodePem(Object object) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    if (Files.isReadable(file)) {
      try (PEMParser parser =
          new PEMParser(new InputStreamReader(PemFiles.openFile(file), StandardCharsets.UTF_8))) {
        Object object = parser.readObject();
        if (type.isInstance(object)) {
          return type.cast(object);
        }
      }
    }
    throw new IllegalArgumentException(
        file + " is missing or was not written by `tiller security init`");
  }
}
