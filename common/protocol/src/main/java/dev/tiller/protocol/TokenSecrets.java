package dev.tiller.protocol;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.random.RandomGenerator;

/** Generates and hashes the secrets of access tokens. */
public final class TokenSecrets {
  /** The size of a secret's hash. */
  public static final int HASH_BYTES = 32;

  /** Enough entropy that an unsalted, fast hash cannot be inverted. */
  private static final int RANDOM_BYTES = 32;

  private TokenSecrets() {}

  /**
   * Returns a new secret from a secure {@code random}. Its prefix lets secret scanners recognize
   * it.
   */
  public static String generateSecret(RandomGenerator random) {
    byte[] randomBytes = new byte[RANDOM_BYTES];
    random.nextBytes(randomBytes);
    return "tiller_" + Base64.getUrlEncoder().withoutPadding().encodeToString(randomBytes);
  }

  /** Returns the only form in which a cluster stores {@code secret}. */
  public static ByteString hashSecret(String secret) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      return ByteString.copyFrom(digest.digest(secret.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform must provide SHA-256", exception);
    }
  }
}
