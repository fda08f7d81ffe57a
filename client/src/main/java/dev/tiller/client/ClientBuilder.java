package dev.tiller.client;

import dev.tiller.client.internal.Arguments;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.transport.Addresses;
import dev.tiller.transport.netty.TlsContexts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Configures a {@link TillerClient}. It is not thread-safe. An invalid value throws {@link
 * IllegalArgumentException}.
 *
 * <pre>{@code
 * TillerClient client = TillerClient.builder("broker-1:7400,broker-2:7400")
 *     .tlsCaFile(Path.of("/etc/tiller/ca.pem"))
 *     .token(System.getenv("TILLER_TOKEN"))
 *     .build();
 * }</pre>
 */
public final class ClientBuilder {
  private final List<String> bootstrapAddresses;
  private String token = "";
  private boolean tls;
  private Interceptor interceptor = Interceptor.NONE;
  private @Nullable Path tlsCaFile;
  private long requestTimeoutMs = ClientSettings.DEFAULT_REQUEST_TIMEOUT_MS;
  private long sendTimeoutMs = ClientSettings.DEFAULT_SEND_TIMEOUT_MS;
  private int sendBufferBytes = ClientSettings.DEFAULT_SEND_BUFFER_BYTES;
  private long maxSendBlockMs = ClientSettings.DEFAULT_MAX_SEND_BLOCK_MS;

  ClientBuilder(String bootstrap) {
    bootstrapAddresses = Arrays.stream(bootstrap.split(",", -1)).map(String::strip).toList();
    bootstrapAddresses.forEach(Addresses::parse);
  }

  /** Sets the access token. White space around it, such as a file's last line end, is ignored. */
  public ClientBuilder token(String token) {
    this.token = token.strip();
    return this;
  }

  /** Connects with TLS, and trusts the JDK's certificate authorities. */
  public ClientBuilder enableTls() {
    tls = true;
    return this;
  }

  /** Connects with TLS, and trusts only the certificate authorities in a PEM file. */
  public ClientBuilder tlsCaFile(Path caFile) {
    tlsCaFile = caFile;
    return enableTls();
  }

  /** Sets how long a low-level or administrative operation is retried. The default is 8 s. */
  public ClientBuilder requestTimeout(Duration timeout) {
    requestTimeoutMs = Arguments.toCheckedMs("requestTimeout", timeout, 1, Integer.MAX_VALUE);
    return this;
  }

  /** Sets how long a producer's send or a worker's commit is retried. The default is 60 s. */
  public ClientBuilder sendTimeout(Duration timeout) {
    sendTimeoutMs = Arguments.toCheckedMs("sendTimeout", timeout, 1, Integer.MAX_VALUE);
    return this;
  }

  /**
   * Sets the interceptor of all producers and workers, such as a {@link TraceContextInterceptor}.
   */
  public ClientBuilder interceptor(Interceptor interceptor) {
    this.interceptor = Objects.requireNonNull(interceptor, "interceptor");
    return this;
  }

  /** Sets the memory for the unresolved sends of all producers. The default is 32 MiB. */
  public ClientBuilder sendBufferBytes(long byteCount) {
    sendBufferBytes = Arguments.checkRange("sendBufferBytes", byteCount, 1, Integer.MAX_VALUE);
    return this;
  }

  /**
   * Sets how long a send waits for space in the buffer. The default is 60 s, and zero never blocks.
   * In a callback a send never blocks.
   */
  public ClientBuilder maxSendBlockTime(Duration blockTime) {
    maxSendBlockMs = Arguments.toCheckedMs("maxSendBlockTime", blockTime, 0, Integer.MAX_VALUE);
    return this;
  }

  /**
   * Creates the client, which connects in the background.
   *
   * @throws IllegalArgumentException if the file of {@link #tlsCaFile} is unusable
   */
  public TillerClient build() {
    ClientSettings settings =
        new ClientSettings(
            bootstrapAddresses,
            token,
            requestTimeoutMs,
            sendTimeoutMs,
            sendBufferBytes,
            maxSendBlockMs,
            RouterSettings.DEFAULT,
            ClientSettings.Tuning.DEFAULT);
    TlsContexts tlsContexts = tls ? TlsContexts.forClient(tlsCaFile) : TlsContexts.DISABLED;
    return new DefaultClient(ClientEnvironment.startThreads(tlsContexts), settings, interceptor);
  }
}
