package dev.tiller.recovery;

import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.random.RandomGenerator;

/** The sources of a recovery's times, IDs and secrets. */
record RecoveryEnvironment(InstantSource clock, RandomGenerator random) {
  static final RecoveryEnvironment SYSTEM =
      new RecoveryEnvironment(InstantSource.system(), new SecureRandom());
}
