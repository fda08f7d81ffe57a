package dev.tiller.backup.s3;

import dev.tiller.backup.ArchivedBackupException;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.FileUpload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** Stores backups under a prefix of a bucket. The client retries requests that fail transiently. */
final class S3Location implements BackupLocation {
  private static final int FIRST_PART_BYTES = 8 << 20;

  /** S3 allows 10,000 parts, so a file can have 290 GiB. */
  private static final int PARTS_PER_DOUBLING = 2500;

  /** A call ends after the time of this many attempts that stall. */
  private static final int MAX_STALLED_ATTEMPTS = 3;

  /** S3 may take minutes to combine the parts, during which it sends white space. */
  private static final int COMPLETION_TIMEOUT_FACTOR = 12;

  /** The bucket's lifecycle rules remove an upload whose deletion has failed. */
  private static final Duration DELETION_TIMEOUT = Duration.ofSeconds(5);

  private final S3Client client;
  private final CancellableHttpClient httpClient;
  private final String bucket;
  private final String prefix;
  private final Duration attemptTimeout;
  private volatile boolean hasSucceeded;

  /** Takes ownership of the clients. The {@code prefix} is empty or ends with a slash. */
  S3Location(
      S3Client client,
      CancellableHttpClient httpClient,
      String bucket,
      String prefix,
      Duration attemptTimeout) {
    this.client = client;
    this.httpClient = httpClient;
    this.bucket = bucket;
    this.prefix = prefix;
    this.attemptTimeout = attemptTimeout;
  }

  @Override
  public FileUpload createFile(String path) {
    return new Upload(prefix + path);
  }

  @Override
  public InputStream openFile(String path) throws IOException {
    return new ResumingStream(
        offset -> {
          GetObjectRequest.Builder request =
              GetObjectRequest.builder()
                  .bucket(bucket)
                  .key(prefix + path)
                  .overrideConfiguration(createReadConfiguration());
          if (offset > 0) {
            request.range("bytes=" + offset + "-");
          }
          return callServer(() -> client.getObject(request.build()));
        });
  }

  @Override
  public List<String> listDirectories() throws IOException {
    return callServer(
        () ->
            client
                .listObjectsV2Paginator(
                    request ->
                        request
                            .bucket(bucket)
                            .prefix(prefix)
                            .delimiter("/")
                            .overrideConfiguration(createReadConfiguration()))
                .commonPrefixes()
                .stream()
                .map(
                    entry -> entry.prefix().substring(prefix.length(), entry.prefix().length() - 1))
                .toList());
  }

  @Override
  public void cancelRequests() {
    httpClient.cancelRequests();
  }

  @Override
  public void close() {
    client.close();
    httpClient.close();
  }

  @Override
  public String toString() {
    return ("s3://" + bucket + "/" + prefix).replaceFirst("/$", "");
  }

  /** A wrong endpoint must be reported with its cause before the command's request times out. */
  private AwsRequestOverrideConfiguration createReadConfiguration() {
    return hasSucceeded
        ? createTimeouts(1)
        : createTimeouts(1).toBuilder().addPlugin(Retries::limitToFirstRead).build();
  }

  private AwsRequestOverrideConfiguration createTimeouts(int factor) {
    Duration timeout = attemptTimeout.multipliedBy(factor);
    return AwsRequestOverrideConfiguration.builder()
        .apiCallAttemptTimeout(timeout)
        .apiCallTimeout(timeout.multipliedBy(MAX_STALLED_ATTEMPTS))
        .build();
  }

  private <T> T callServer(Supplier<T> request) throws IOException {
    try {
      T result = request.get();
      hasSucceeded = true;
      return result;
    } catch (NoSuchKeyException e) {
      throw new NoSuchFileException(toString(), null, e.getMessage());
    } catch (InvalidObjectStateException e) {
      throw new ArchivedBackupException(
          this + ": a file is archived, so retrieve it first: " + e.getMessage());
    } catch (NoSuchBucketException e) {
      throw new IOException(this + ": the bucket does not exist", e);
    } catch (SdkException e) {
      throw new IOException(this + ": " + e.getMessage(), e);
    }
  }

  /** Sends a small file in one request, and a larger one in parts. */
  private final class Upload implements FileUpload {
    private final String key;
    private final List<CompletedPart> parts = new ArrayList<>();
    private byte[] buffer = {};
    private int bufferedBytes;
    private @Nullable String uploadId;

    Upload(String key) {
      this.key = key;
    }

    @Override
    public void write(byte[] bytes, int length) throws IOException {
      for (int offset = 0; offset < length; ) {
        int partBytes = FIRST_PART_BYTES << (parts.size() / PARTS_PER_DOUBLING);
        if (bufferedBytes == partBytes) {
          uploadPart();
          continue;
        }
        int count = Math.min(length - offset, partBytes - bufferedBytes);
        if (buffer.length < bufferedBytes + count) {
          buffer = Arrays.copyOf(buffer, Math.min(partBytes, 2 * (bufferedBytes + count)));
        }
        System.arraycopy(bytes, offset, buffer, bufferedBytes, count);
        bufferedBytes += count;
        offset += count;
      }
    }

    @Override
    public void commit() throws IOException {
      if (uploadId == null) {
        callServer(
            () ->
                client.putObject(
                    request ->
                        request
                            .bucket(bucket)
                            .key(key)
                            .contentMD5(computeDigest())
                            .overrideConfiguration(createTimeouts(1)),
                    createBody()));
        return;
      }
      uploadPart();
      callServer(
          () ->
              client.completeMultipartUpload(
                  request ->
                      request
                          .bucket(bucket)
                          .key(key)
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(parts))
                          .overrideConfiguration(createTimeouts(COMPLETION_TIMEOUT_FACTOR))));
      uploadId = null;
    }

    @Override
    public void close() throws IOException {
      String abortedId = uploadId;
      uploadId = null;
      if (abortedId != null) {
        callServer(
            () ->
                client.abortMultipartUpload(
                    request ->
                        request
                            .bucket(bucket)
                            .key(key)
                            .uploadId(abortedId)
                            .overrideConfiguration(
                                timeouts -> timeouts.apiCallTimeout(DELETION_TIMEOUT))));
      }
    }

    private void uploadPart() throws IOException {
      if (uploadId == null) {
        uploadId =
            callServer(
                    () ->
                        client.createMultipartUpload(
                            request ->
                                request
                                    .bucket(bucket)
                                    .key(key)
                                    .overrideConfiguration(createTimeouts(1))))
                .uploadId();
      }
      int partNumber = parts.size() + 1;
      String entityTag =
          callServer(
                  () ->
                      client.uploadPart(
                          request ->
                              request
                                  .bucket(bucket)
                                  .key(key)
                                  .uploadId(uploadId)
                                  .partNumber(partNumber)
                                  .contentMD5(computeDigest())
                                  .overrideConfiguration(
                                      createTimeouts(
                                          Math.max(1, bufferedBytes / FIRST_PART_BYTES))),
                          createBody()))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
      bufferedBytes = 0;
    }

    /** The server checks it, and a bucket with Object Lock requires it. */
    private String computeDigest() {
      try {
        return Md5Utils.md5AsBase64(new ByteArrayInputStream(buffer, 0, bufferedBytes));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private RequestBody createBody() {
      return RequestBody.fromContentProvider(
          () -> new ByteArrayInputStream(buffer, 0, bufferedBytes),
          bufferedBytes,
          "application/octet-stream");
    }
  }
}
