package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.Objects;
import java.util.regex.Pattern;

/** Refuses requests that a browser makes for a page from another origin. */
public final class OriginGuard implements Handler<RoutingContext> {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])(:[0-9]+)?");

  private final boolean loopbackHostRequired;

  /**
   * Creates a guard.
   *
   * @param loopbackHostRequired refuses other Host headers. A page whose DNS name was rebound to
   *     the loopback address counts as the same origin, and only its Host header reveals it.
   */
  public OriginGuard(boolean loopbackHostRequired) {
    this.loopbackHostRequired = loopbackHostRequired;
  }

  @Override
  public void handle(RoutingContext context) {
    context
        .response()
        .putHeader("X-Content-Type-Options", "nosniff")
        .putHeader("Cache-Control", "no-store");
    String host = Objects.requireNonNullElse(context.request().getHeader("Host"), "localhost");
    if (loopbackHostRequired && !LOOPBACK_HOST.matcher(host).matches()) {
      throw new TillerException(
          ErrorCode.PERMISSION_DENIED,
          "without security, the Host header must be localhost or a loopback address");
    }
    if (isCrossOrigin(context, host)) {
      throw new TillerException(
          ErrorCode.PERMISSION_DENIED, "a web page from another origin may not use this API");
    }
    context.next();
  }

  private static boolean isCrossOrigin(RoutingContext context, String host) {
    HttpServerRequest request = context.request();
    String origin = request.getHeader("Origin");
    if (origin != null) {
      return !origin.equalsIgnoreCase("http://" + host)
          && !origin.equalsIgnoreCase("https://" + host);
    }
    // Images, scripts and links send no Origin. A link to the console is allowed.
    String site = request.getHeader("Sec-Fetch-Site");
    return site != null && site.endsWith("-site") && !context.normalizedPath().equals("/");
  }
}
