package dev.tiller.verifier.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultSequenceTest {
  private final FaultSequence sequence =
      new FaultSequence(FaultKind.parseNames(List.of("all")), new Random(1));

  @Test
  void everyKindIsDrawnBeforeAnyRepeats() {
    assertThat(
            Stream.generate(sequence::drawEpisode)
                .flatMap(List::stream)
                .limit(FaultKind.values().length))
        .containsExactlyInAnyOrder(FaultKind.values());
  }

  @Test
  void episodeDamagesAtMostOneDisk() {
    assertThat(Stream.generate(sequence::drawEpisode).limit(1000))
        .allMatch(episode -> episode.stream().filter(FaultKind::damagesDisk).count() <= 1)
        .anyMatch(episode -> episode.size() > 1);
  }

  @Test
  void namesIgnoreCaseAndAnUnknownNameListsTheValidOnes() {
    assertThat(FaultKind.parseNames(List.of(" Power-Loss", "kill")))
        .containsExactly(FaultKind.KILL, FaultKind.POWER_LOSS);
    assertThat(FaultKind.parseNames(List.of("none"))).isEmpty();
    assertThatThrownBy(() -> FaultKind.parseNames(List.of("crash")))
        .hasMessageContainingAll("'crash'", "disk-full");
  }
}
