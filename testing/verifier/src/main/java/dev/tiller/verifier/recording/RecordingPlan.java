package dev.tiller.verifier.recording;

import dev.tiller.localcluster.Json;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.workload.Workload.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * What the client processes of one recording have in common. They run on one machine, where {@link
 * System#nanoTime} reads one monotonic clock, so the times of all their events are comparable.
 *
 * @param startNanos the value of that clock at the start of the schedule
 */
record RecordingPlan(RecordingOptions options, String bootstrap, long startNanos) {
  private static final String FILE_NAME = "plan.json";

  static RecordingPlan readFrom(Path directory) throws IOException {
    if (Files.notExists(directory.resolve(FILE_NAME))) {
      throw new IOException(directory + " holds no history: " + FILE_NAME + " is missing");
    }
    return Json.MAPPER.readValue(directory.resolve(FILE_NAME).toFile(), RecordingPlan.class);
  }

  void writeTo(Path directory) throws IOException {
    Json.writeFile(directory.resolve(FILE_NAME), this);
  }

  LoadPlan getLoad() {
    return options.load();
  }

  long computeElapsedUs() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** A shortened lease still exceeds nearly all handler times, so that the run makes progress. */
  Duration computeLeaseDuration(Stage stage) {
    long shortenedMs = Math.max(options.maxLeaseMs(), Math.round(2 * stage.handlerTime().p99Ms()));
    return Duration.ofMillis(Math.min(stage.leaseMs(), shortenedMs));
  }
}
