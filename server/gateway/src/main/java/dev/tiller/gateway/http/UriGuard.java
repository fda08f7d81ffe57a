package dev.tiller.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.gateway.json.Utf8;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.net.URLDecoder;

/** Refuses a URL that the router would decode with replacements, and so as another key or name. */
public final class UriGuard implements Handler<RoutingContext> {
  @Override
  public void handle(RoutingContext context) {
    if (!isEncodedUtf8(context.request().uri())) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "text in the URL must be ASCII or percent-encoded UTF-8");
    }
    context.next();
  }

  private static boolean isEncodedUtf8(String uri) {
    try {
      return US_ASCII.newEncoder().canEncode(uri)
          && Utf8.decodeStrictly(URLDecoder.decode(uri, ISO_8859_1).getBytes(ISO_8859_1)) != null;
    } catch (IllegalArgumentException malformedEscape) {
      return false;
    }
  }
}
