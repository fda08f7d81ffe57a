package dev.tiller.gateway;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Serves the console and the API description from the class path, without extracting them. */
final class StaticResources {
  private static final String CHART_LIBRARY_PATH = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private static final Map<String, String> RESOURCE_BY_PATH =
      Map.of(
          "/",
          "console/index.html",
          "/openapi.json",
          "openapi.json",
          "/console/lib/uplot.js",
          CHART_LIBRARY_PATH + "uPlot.esm.js",
          "/console/lib/uplot.css",
          CHART_LIBRARY_PATH + "uPlot.min.css");

  /** Requests are answered at once, because a queue of them would outlive their connections. */
  private static final Map<String, byte[]> CONTENT_BY_NAME = new ConcurrentHashMap<>();

  private StaticResources() {}

  static void addRoutes(Router router) {
    RESOURCE_BY_PATH.forEach(
        (path, name) -> router.get(path).handler(context -> sendResource(context, name)));
    router
        .getWithRegex("/(?<name>console/[a-z-]+\\.(?:js|css|svg))")
        .handler(context -> sendResource(context, context.pathParam("name")));
  }

  private static void sendResource(RoutingContext context, String name) {
    byte[] content = CONTENT_BY_NAME.computeIfAbsent(name, StaticResources::readResource);
    if (content == null) {
      context.next();
      return;
    }
    context
        .response()
        .putHeader("Content-Type", MimeMapping.mimeTypeForFilename(name) + "; charset=utf-8")
        .putHeader("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
        .end(Buffer.buffer(content));
  }

  private static byte @Nullable [] readResource(String name) {
    try (InputStream resource = StaticResources.class.getResourceAsStream(name)) {
      return resource == null ? null : resource.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
