package dev.tiller.verifier.fault;

import dev.tiller.localcluster.ChildProcess;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** Compiles the {@code LD_PRELOAD} library whose C sources are resources of this package. */
final class FaultLibrary {
  private static final List<String> SOURCE_FILES =
      List.of("control.h", "disk.h", "control.c", "disk.c", "network.c");
  private static final List<String> COMPILE_COMMAND =
      List.of("cc", "-shared", "-fPIC", "-O2", "-U_FORTIFY_SOURCE", "-fno-strict-aliasing");

  private FaultLibrary() {}

  /** Returns the library in {@code directory}, and compiles it first if it is absent. */
  static synchronized Path compileIfAbsent(Path directory) throws IOException {
    Path library = Files.createDirectories(directory).resolve("libfaults.so");
    if (Files.exists(library)) {
      return library;
    }
    List<String> command = new ArrayList<>(COMPILE_COMMAND);
    for (String name : SOURCE_FILES) {
      try (InputStream source = FaultLibrary.class.getResourceAsStream(name)) {
        Files.copy(source, directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
      }
      if (name.endsWith(".c")) {
        command.add(directory.resolve(name).toString());
      }
    }
    command.addAll(List.of("-o", library.toString(), "-ldl", "-lpthread"));
    ChildProcess.runUtility(command.toArray(String[]::new));
    return library;
  }
}
