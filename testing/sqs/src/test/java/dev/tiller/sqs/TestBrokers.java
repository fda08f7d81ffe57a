package dev.tiller.sqs;

import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.SqsClientBuilder;

/** Starts clusters and connects the AWS SDK to them. */
final class TestBrokers {
  static final Region REGION = Region.EU_WEST_1;

  /** The tests that inject no fault share it. The end of the JVM stops it. */
  private static final class Shared {
    static final LocalCluster CLUSTER = startCluster(LocalCluster.builder(3));
  }

  private TestBrokers() {}

  static LocalCluster getSharedCluster() {
    return Shared.CLUSTER;
  }

  static String getSharedEndpoint() {
    return getSharedCluster().getBroker(0).getHttpUrl();
  }

  static LocalCluster startCluster(LocalCluster.Builder builder) {
    try {
      return builder
          .configureBrokers(
              broker -> broker.addJvmFlags(List.of("-Xmx512m", "-XX:ActiveProcessorCount=2")))
          .start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a builder with the only settings that an SQS program must change. */
  static SqsClientBuilder configureSdk(String endpoint) {
    return SqsClient.builder()
        .httpClientBuilder(Apache5HttpClient.builder())
        .endpointOverride(URI.create(endpoint))
        .region(REGION)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create("unused", "unused")));
  }
}
