package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BarriersTest {
  private static final Barrier NO_BARRIER = Barrier.getDefaultInstance();

  /** The state ends at index 10 in term 3, before the first barrier entry of the other log. */
  @ParameterizedTest
  @CsvSource({"4, 11, false", "3, 10, false", "4, 10, true", "3, 11, true", "2, 5, true"})
  void startOfABarriersTermShowsAConflict(long term, long termStartIndex, boolean expected) {
    Barrier first =
        createBarrier(NO_BARRIER, 12).toBuilder()
            .setTerm(term)
            .setTermStartIndex(termStartIndex)
            .build();
    Barrier last = createBarrier(first, 20).toBuilder().setTerm(5).setTermStartIndex(20).build();

    assertThat(Barriers.areConflicting(createState(10), createState(20, last))).isEqualTo(expected);
  }

  @Test
  void statesOfOneLogDoNotConflictAtAnyDistance() {
    Barrier first = createBarrier(NO_BARRIER, 5);
    Barrier last = first;
    for (long index = 6; index < 100; index++) {
      last = createBarrier(last, index);
      SnapshotMetadata later = createState(index, last);

      assertThat(Barriers.areConflicting(createState(4), later)).isFalse();
      assertThat(Barriers.areConflicting(createState(5, first), later)).isFalse();
    }
    assertThat(last.getPredecessorsList()).hasSize(32);
  }

  @Test
  void barrierWithoutPredecessorsIsComparedByItsPreviousIndex() {
    Barrier first = createBarrier(NO_BARRIER, 5);
    Barrier last =
        createBarrier(first, 20).toBuilder().clearPredecessors().clearTermStartIndex().build();
    SnapshotMetadata later = createState(20, last);

    assertThat(Barriers.areConflicting(createState(10, first), later)).isFalse();
    assertThat(Barriers.areConflicting(createState(10), later)).isTrue();
  }

  /** Earlier builds report a conflict for any other difference. */
  @Test
  void predecessorLacksOnlyItsOwnPredecessors() {
    Barrier previous = appendBarriers(NO_BARRIER, 100);

    assertThat(createBarrier(previous, 101).getPredecessorsList())
        .endsWith(previous.toBuilder().clearPredecessors().build());
  }

  private static Barrier appendBarriers(Barrier previous, long lastIndex) {
    Barrier last = previous;
    while (last.getIndex() < lastIndex) {
      last = createBarrier(last, last.getIndex() + 1);
    }
    return last;
  }

  private static Barrier createBarrier(Barrier previous, long index) {
    return Barrier.newBuilder()
        .setReplicaId(1)
        .setProcessId(index)
        .setIndex(index)
        .setTerm(3)
        .setTermStartIndex(2)
        .setPreviousIndex(previous.getIndex())
        .addAllPredecessors(Barriers.listPredecessorsOfNext(previous))
        .build();
  }

  private static SnapshotMetadata createState(long index, Barrier... barriers) {
    return SnapshotMetadata.newBuilder()
        .setIndex(index)
        .setTerm(3)
        .addAllBarriers(List.of(barriers))
        .build();
  }
}
