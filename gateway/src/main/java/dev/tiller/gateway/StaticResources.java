package dev.tiller.gateway;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;

/** Serves the console and the API description from the class path, without extracting them. */
final class StaticResources {
  private StaticResources() {}

  static void addRoutes(Router router) {
    router.get("/").blockingHandler(context -> sendResource(context, "console/index.html"));
    router.get("/openapi.json").blockingHandler(context -> sendResource(context, "openapi.json"));
    router
        .getWithRegex("/(?<name>console/[a-z-]+\\.(?:js|css|svg))")
        .blockingHandler(context -> sendResource(context, context.pathParam("name")));
  }

  private static void sendResource(RoutingContext context, String name) {
    try (InputStream resource = StaticResources.class.getResourceAsStream(name)) {
      if (resource == null) {
        context.next();
        return;
      }
      context
          .response()
          .putHeader("Content-Type", MimeMapping.mimeTypeForFilename(name) + "; charset=utf-8")
          .putHeader("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
          .end(Buffer.buffer(resource.readAllBytes()));
    } catch (IOException exception) {
      context.fail(exception);
    }
  }
}
