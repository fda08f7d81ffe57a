package dev.tiller.spring;

import java.io.File;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The {@code tiller.*} properties. {@link dev.tiller.client.ClientBuilder} describes them.
 *
 * @param tlsCa a PEM file, which enables TLS
 * @param closeTimeout how long running handlers may still commit when the application stops
 */
@ConfigurationProperties("tiller")
public record TillerProperties(
    @DefaultValue("localhost:7400") String bootstrap,
    @DefaultValue("") String token,
    @DefaultValue("false") boolean tls,
    @Nullable File tlsCa,
    @Nullable Duration requestTimeout,
    @Nullable Duration sendTimeout,
    @DefaultValue("25s") Duration closeTimeout) {
  /** Leaves out the token. */
  @Override
  public String toString() {
    return "TillerProperties[bootstrap=" + bootstrap + "]";
  }
}
