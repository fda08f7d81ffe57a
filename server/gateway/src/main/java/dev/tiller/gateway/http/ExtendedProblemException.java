package dev.tiller.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.TillerException;
import dev.tiller.gateway.json.JsonOutput;
import java.util.concurrent.CompletionException;

/** A failure whose {@link Problem} has further members, which RFC 9457 calls extensions. */
public final class ExtendedProblemException extends CompletionException {
  private static final long serialVersionUID = 1;

  private final ObjectNode extensions;

  public ExtendedProblemException(TillerException cause, ObjectNode extensions) {
    super(cause);
    this.extensions = extensions;
  }

  /** Returns the problem document. */
  ObjectNode toJson() {
    return JsonOutput.toObject(Problem.fromFailure(this)).setAll(extensions);
  }
}
