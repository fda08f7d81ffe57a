package dev.tiller.verifier.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Draws the faults that overlap in each episode. Kinds come from repeated random permutations, so
 * that a short run covers all of them. At most one fault of an episode damages disks.
 */
final class FaultSequence {
  private static final int MAX_OVERLAPPING_FAULT_COUNT = 3;

  private final Set<FaultKind> kinds;
  private final Random random;
  private final List<FaultKind> permutation = new ArrayList<>();

  /** {@code kinds} must not be empty. */
  FaultSequence(Set<FaultKind> kinds, Random random) {
    this.kinds = kinds;
    this.random = random;
  }

  List<FaultKind> drawEpisode() {
    List<FaultKind> episode = new ArrayList<>();
    for (int count = random.nextInt(MAX_OVERLAPPING_FAULT_COUNT); count >= 0; count--) {
      if (permutation.isEmpty()) {
        permutation.addAll(kinds);
        Collections.shuffle(permutation, random);
      }
      if (permutation.get(0).damagesDisk() && episode.stream().anyMatch(FaultKind::damagesDisk)) {
        break;
      }
      episode.add(permutation.remove(0));
    }
    return episode;
  }
}
