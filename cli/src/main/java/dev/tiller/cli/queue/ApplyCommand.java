package dev.tiller.cli.queue;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller queue apply}. */
@Command(
    name = "apply",
    description = {
      "Create or change the queues, topics and quotas of a JSON file.",
      "It deletes nothing, and leaves the settings that the file omits. After a failure, run it again."
    },
    footer = {
      "  tiller queue apply queues.json --dry-run",
      "  echo '{\"queues\": [{\"name\": \"dispatch\", \"lease_ms\": \"2m\"}]}' | tiller queue apply -"
    })
final class ApplyCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
  private Path file = Path.of("-");

  @Option(names = "--dry-run", description = "Only print the changes.")
  private boolean dryRun;

  @Override
  protected void runCommand(TillerClient client) throws IOException {
    List<CatalogPlan.Step> steps =
        CatalogPlan.planSteps(client.getAdminClient(), CatalogFile.readFile(file));
    for (CatalogPlan.Step step : steps) {
      if (!dryRun) {
        runStep(step);
      }
      if (step.isChange()) {
        printStep(step);
      }
    }
    printNotice(
        (dryRun ? "Changes to make: " : "Changes made: ")
            + steps.stream().filter(CatalogPlan.Step::isChange).count());
  }

  private static void runStep(CatalogPlan.Step step) {
    try {
      step.write().get().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof TillerException failure) {
        // A file may describe what another team administers.
        if (!step.isChange() && failure.getCode() == ErrorCode.PERMISSION_DENIED) {
          return;
        }
        throw new TillerException(
            failure.getCode(),
            "stopped at %s \"%s\": %s".formatted(step.kind(), step.name(), failure.getDetail()));
      }
      throw exception;
    }
  }

  private void printStep(CatalogPlan.Step step) {
    String action = step.creates() ? "create" : "update";
    if (isJson()) {
      printJson(
          JsonOutput.createObject()
              .put("action", action)
              .put("kind", step.kind())
              .put("name", step.name())
              .putPOJO("changes", step.changes()));
      return;
    }
    printLine(String.join(" ", action, step.kind(), step.name()));
    step.changes()
        .forEach(
            (setting, change) ->
                printLine(
                    "  %s: %s%s"
                        .formatted(
                            setting, step.creates() ? "" : change.from() + " -> ", change.to())));
  }
}
