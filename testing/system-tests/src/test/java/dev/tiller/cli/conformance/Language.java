package dev.tiller.cli.conformance;

import dev.tiller.cli.SharedCluster;
import dev.tiller.localcluster.ChildProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The client libraries, with the commands that start their drivers. */
enum Language {
  JAVA,
  PYTHON,
  TYPESCRIPT;

  private static final String PYTHON_DIRECTORY = "../../client/python";
  private static final String TYPESCRIPT_DIRECTORY = "../../client/typescript";

  /** Builds the package if Maven does not, and returns the command of its driver. */
  ProcessBuilder prepareDriver() {
    return switch (this) {
      case JAVA ->
          new ProcessBuilder(
              ChildProcess.buildJavaCommand(
                  SharedCluster.JVM_FLAGS, JavaDriver.class.getName(), List.of()));
      case PYTHON -> {
        ProcessBuilder builder =
            new ProcessBuilder("python3", PYTHON_DIRECTORY + "/tests/conformance_driver.py");
        builder.environment().put("PYTHONPATH", PYTHON_DIRECTORY + "/src");
        yield builder;
      }
      case TYPESCRIPT -> {
        if (Files.notExists(Path.of(TYPESCRIPT_DIRECTORY, "node_modules"))) {
          ChildProcess.runUtility("npm", "--prefix", TYPESCRIPT_DIRECTORY, "ci", "--no-audit");
        }
        ChildProcess.runUtility("npm", "--prefix", TYPESCRIPT_DIRECTORY, "run", "build");
        yield new ProcessBuilder("node", TYPESCRIPT_DIRECTORY + "/test/conformance-driver.js");
      }
    };
  }
}
