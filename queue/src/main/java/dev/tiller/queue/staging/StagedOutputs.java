package dev.tiller.queue.staging;

import dev.tiller.protocol.wire.StagedBody;
import org.jspecify.annotations.Nullable;

/** The bodies of one commit or send that their destinations have stored in advance. */
public final class StagedOutputs {
  final @Nullable StagedBody[] bodies;
  private final BodyStager stager;
  private final long generation;

  StagedOutputs(BodyStager stager, int outputCount) {
    this.stager = stager;
    generation = stager.getGeneration();
    bodies = new StagedBody[outputCount];
  }

  /** Returns the reference that may replace the body of an output in the open batch, or null. */
  public @Nullable StagedBody findBody(int outputIndex) {
    return generation == stager.getGeneration() ? bodies[outputIndex] : null;
  }
}
