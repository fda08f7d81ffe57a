package dev.tiller.verifier.load;

import dev.tiller.client.Transaction;
import dev.tiller.verifier.workload.Workload.Stage;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The random choices that a stage's handler makes for each delivery. */
public final class StageBehavior {
  private static final Duration NACK_DELAY = Duration.ofMillis(100);

  private StageBehavior() {}

  public static long drawHandlerUs(Stage stage, RandomGenerator random) {
    return stage.handlerTime().p50Ms() == 0
        ? 0
        : stage.handlerTime().computeDurationUs(random.nextGaussian());
  }

  /** Nacks or abandons with the stage's probabilities, and returns whether it did either. */
  public static boolean applyRandomFailure(
      Stage stage, Transaction transaction, RandomGenerator random) {
    double outcome = random.nextDouble();
    if (outcome >= stage.failFraction() + stage.abandonFraction()) {
      return false;
    }
    if (outcome < stage.failFraction()) {
      transaction.nack(NACK_DELAY);
    } else {
      transaction.abandon();
    }
    return true;
  }
}
