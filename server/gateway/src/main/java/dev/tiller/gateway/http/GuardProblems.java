package dev.tiller.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.gateway.json.JsonOutput;
import io.netty.handler.codec.http.QueryStringEncoder;
import io.vertx.core.MultiMap;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;

/** The refusals of a write that may be a late copy. Each has the URL for its repetition. */
final class GuardProblems {
  private GuardProblems() {}

  /** {@code identity} has the parameter, if any, that the request lacks to identify its object. */
  static ExtendedProblemException createGuardRequired(
      RoutingContext context, Map<String, String> identity, String ticket) {
    return createProblem(
        context,
        ErrorCode.GUARD_REQUIRED,
        "this request needs a guard against late copies, and had no effect; repeat it at retry_url",
        identity,
        ticket);
  }

  static ExtendedProblemException createStaleTicket(
      RoutingContext context, StaleTicketException stale) {
    ExtendedProblemException problem =
        createProblem(
            context,
            ErrorCode.CONFLICT,
            "the ticket is empty, has expired or precedes another write; repeat the request at"
                + " retry_url",
            Map.of(),
            stale.getTicket());
    requireNonNull(problem.getCause()).initCause(stale);
    return problem;
  }

  private static ExtendedProblemException createProblem(
      RoutingContext context,
      ErrorCode code,
      String detail,
      Map<String, String> identity,
      String ticket) {
    QueryStringEncoder retryUrl = new QueryStringEncoder(context.request().path());
    MultiMap.caseInsensitiveMultiMap()
        .addAll(context.queryParams())
        .addAll(identity)
        .set("ticket", ticket)
        .forEach(parameter -> retryUrl.addParam(parameter.getKey(), parameter.getValue()));
    return new ExtendedProblemException(
        new TillerException(code, detail),
        JsonOutput.createObject().put("ticket", ticket).put("retry_url", retryUrl.toString()));
  }
}
