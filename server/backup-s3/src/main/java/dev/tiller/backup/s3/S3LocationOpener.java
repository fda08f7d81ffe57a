package dev.tiller.backup.s3;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.LocationOpener;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.protocol.wire.S3Credentials;
import java.net.URI;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Opens S3 locations with only what a request gives. The client reads no profile and asks no
 * metadata service, so a caller cannot use the credentials of the broker's machine.
 */
public final class S3LocationOpener implements LocationOpener {
  private static final Pattern URL = Pattern.compile("s3://([\\w.-]+)(?:/+(.*?)/*)?");

  /** Has no user information, which a log line could show. */
  private static final Pattern ENDPOINT =
      Pattern.compile("https?://([\\w.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?(/[\\w./-]*)?");

  private final Duration attemptTimeout;

  public S3LocationOpener() {
    this(Duration.ofSeconds(50));
  }

  /** {@code attemptTimeout} applies to a request with up to 8 MiB. */
  S3LocationOpener(Duration attemptTimeout) {
    this.attemptTimeout = attemptTimeout;
  }

  @Override
  public BackupLocation openLocation(BackupStorage storage) {
    Matcher url = URL.matcher(storage.getUrl());
    checkArgument(url.matches(), "an S3 location must have the form s3://BUCKET/PREFIX");
    checkArgument(
        ENDPOINT.matcher(storage.getS3Endpoint()).matches(),
        "the S3 endpoint must have the form https://HOST or http://HOST:PORT");
    checkArgument(storage.getS3Region().matches("[\\w-]+"), "the S3 region is empty or invalid");
    AwsCredentials credentials = toCredentials(storage.getS3Credentials());
    // Unlike HttpURLConnection, this client can abort a TLS connection whose write is blocked.
    CancellableHttpClient httpClient =
        new CancellableHttpClient(
            Apache5HttpClient.builder()
                .proxyConfiguration(
                    ProxyConfiguration.builder().useEnvironmentVariableValues(false).build())
                .expectContinueEnabled(false)
                .useIdleConnectionReaper(false)
                .build());
    S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create(storage.getS3Endpoint()))
            .region(Region.of(storage.getS3Region()))
            .credentialsProvider(StaticCredentialsProvider.create(credentials))
            .defaultsMode(DefaultsMode.LEGACY)
            .overrideConfiguration(
                configuration ->
                    configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(Retries.createDefault())
                        .addExecutionInterceptor(new ResponseCheck()))
            .httpClient(httpClient)
            .forcePathStyle(true)
            // Uploads have a Content-MD5, since not every server supports the SDK's checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .build();
    String prefix = url.group(2) == null || url.group(2).isEmpty() ? "" : url.group(2) + "/";
    return new S3Location(client, httpClient, url.group(1), prefix, attemptTimeout);
  }

  private static AwsCredentials toCredentials(S3Credentials credentials) {
    String keyId = credentials.getAccessKeyId();
    String secret = credentials.getSecretAccessKey();
    // An HTTP library would quote an invalid header value in its exception.
    checkArgument(
        keyId.matches("\\p{Graph}+")
            && !secret.isBlank()
            && credentials.getSessionToken().matches("\\p{Graph}*"),
        "the S3 credentials are missing or contain invalid characters");
    return credentials.getSessionToken().isEmpty()
        ? AwsBasicCredentials.create(keyId, secret)
        : AwsSessionCredentials.create(keyId, secret, credentials.getSessionToken());
  }
}
