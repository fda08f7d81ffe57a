package dev.tiller.verifier.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.load.DrainDetector.Report;
import org.junit.jupiter.api.Test;

class DrainDetectorTest {
  private final DrainDetector detector = new DrainDetector(2);

  @Test
  void requiresEveryPartToConfirmEqualTotals() {
    detector.addReport(0, new Report(5, 2, 0));
    detector.addReport(1, new Report(0, 3, 0));
    detector.addReport(0, new Report(5, 2, 2));
    assertThat(detector.isDrained()).isFalse();

    detector.addReport(1, new Report(0, 3, 2));
    assertThat(detector.isDrained()).isTrue();
  }

  @Test
  void ignoresAConfirmationThatPredatesTheLastChange() {
    detector.addReport(0, new Report(5, 2, 0));
    detector.addReport(1, new Report(0, 3, 0));
    detector.addReport(0, new Report(5, 2, 1));
    detector.addReport(1, new Report(0, 3, 2));

    assertThat(detector.isDrained()).isFalse();
  }

  @Test
  void waitsWhileAMessageIsUncommitted() {
    for (int round = 0; round < 3; round++) {
      detector.addReport(0, new Report(5, 2, detector.getChangeCount()));
      detector.addReport(1, new Report(0, 2, detector.getChangeCount()));
    }

    assertThat(detector.isDrained()).isFalse();
  }
}
