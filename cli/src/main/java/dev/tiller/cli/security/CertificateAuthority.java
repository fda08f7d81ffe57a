package dev.tiller.cli.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's private certificate authority. */
record CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);

  /** Exceeds the 26 hours by which two clocks differ if each takes its local time for UTC. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(2);

  private static final int SERIAL_BITS = 127;

  static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  static CertificateAuthority generateAuthority() throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeyPair();
    X500Name name = new X500Name("CN=Tiller CA " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
  }

  /** Issues a server certificate for host names, wildcard names and IP addresses. */
  X509CertificateHolder issueCertificate(PublicKey publicKey, List<String> hosts, Duration validity)
      throws GeneralSecurityException, IOException {
    GeneralName[] names =
        hosts.stream()
            .map(CertificateAuthority::toGeneralName)
            .distinct()
            .toArray(GeneralName[]::new);
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubject(), new X500Name("CN=Tiller broker"), publicKey, validity)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    return signCertificate(builder, key);
  }

  /** Returns the host names, wildcard names and IP addresses that a certificate covers. */
  static List<String> listHosts(X509CertificateHolder issued) throws GeneralSecurityException {
    Collection<List<?>> names =
        new JcaX509CertificateConverter().getCertificate(issued).getSubjectAlternativeNames();
    return names == null ? List.of() : names.stream().map(name -> name.get(1).toString()).toList();
  }

  /** Returns equal names for all spellings of one host. */
  static GeneralName toGeneralName(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new IllegalArgumentException(
          "host \"" + host + "\" must be a name, *.domain or an IP address, without a port");
    }
    return new GeneralName(GeneralName.dNSName, host.toLowerCase(Locale.ROOT));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, new SecureRandom()),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException exception) {
      throw new GeneralSecurityException("cannot sign with the authority's key", exception);
    }
  }
}
