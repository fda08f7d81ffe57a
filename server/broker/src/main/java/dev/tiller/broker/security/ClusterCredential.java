package dev.tiller.broker.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secret with which the brokers of one cluster authenticate each other.
 *
 * @param secret empty on a cluster without security
 */
public record ClusterCredential(String secret) {
  /** No security: every caller has every right. */
  public static final ClusterCredential NONE = new ClusterCredential("");

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int SECRET_BYTES = 32;

  /** Creates a random credential. */
  public static ClusterCredential generate() {
    byte[] bytes = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(bytes);
    return new ClusterCredential(HexFormat.of().formatHex(bytes));
  }

  /** Returns whether callers must authenticate. */
  public boolean isEnabled() {
    return !secret.isEmpty();
  }

  /** Returns the first token. It has every right, but cannot act as a broker. */
  public String deriveRootToken() {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), MAC_ALGORITHM));
      return HexFormat.of().formatHex(mac.doFinal("tiller root token".getBytes(UTF_8)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("every JDK provides " + MAC_ALGORITHM, exception);
    }
  }

  /** Compares {@code token} with the secret in constant time. */
  public boolean matchesSecret(String token) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), secret.getBytes(UTF_8));
  }

  /** Compares {@code token} with the root token in constant time. */
  public boolean matchesRootToken(String token) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), deriveRootToken().getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return "ClusterCredential[enabled=" + isEnabled() + "]";
  }
}
