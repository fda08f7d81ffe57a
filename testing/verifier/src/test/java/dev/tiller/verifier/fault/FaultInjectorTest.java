package dev.tiller.verifier.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.localcluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(
    value = "dev.tiller.verifier.fault.FaultInjector#isSupported",
    disabledReason = "needs Linux and a C compiler")
class FaultInjectorTest {
  private static final int BROKER_PORT = 7400;

  @TempDir static Path directory;
  private Path file;
  private FaultInjector injector;
  private Process probe;

  @BeforeEach
  void startProbe() throws IOException {
    file = Files.createTempDirectory(directory, "data").resolve("file");
    injector = new FaultInjector(file.getParent(), BROKER_PORT);
    ProcessBuilder builder =
        new ProcessBuilder(
            ChildProcess.buildJavaCommand(
                List.of("-Xmx64m"), FaultProbe.class.getName(), List.of(file.toString())));
    builder.environment().putAll(injector.getEnvironment());
    probe = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  @AfterEach
  void killProbe() {
    probe.destroyForcibly().onExit().join();
  }

  @Test
  void powerLossDiscardsExactlyTheUnsyncedWrites() throws IOException {
    injector.recordUnsyncedWrites();
    runOperation("write 0 synced");
    runOperation("sync");
    runOperation("write 2 overwritten");
    runOperation("write 1 again");
    killProbe();

    assertThat(injector.discardUnsyncedWrites(new Random(1), 1)).isPositive();

    assertThat(file).hasContent("synced");
  }

  @Test
  void partialPowerLossTearsAWriteAtSectorBoundaries() throws IOException {
    injector.recordUnsyncedWrites();
    runOperation("write 0 " + "a".repeat(8192));
    runOperation("sync");
    runOperation("write 0 " + "b".repeat(8192));
    killProbe();

    injector.discardUnsyncedWrites(new Random(1), 0.5);

    assertThat(Files.readString(file)).matches("(a{512}|b{512}){16}").contains("a", "b");
  }

  @Test
  void quotaLimitsGrowthAndReportedFreeSpace() throws IOException {
    injector.setQuotaBytes(1 << 20);
    assertThat(runOperation("free")).isEqualTo("1048576");
    assertThat(runOperation("write 1048575 x")).isEqualTo("1");

    assertThat(runOperation("free")).isEqualTo("0");
    assertThat(runOperation("write 1048576 x")).isEqualTo("IOException");
    assertThat(runOperation("write 0 x")).isEqualTo("1");
  }

  @Test
  void syncFailsWhileTheFaultIsSet() throws IOException {
    injector.setSyncsFailing(true);
    assertThat(runOperation("sync")).isEqualTo("IOException");
    injector.setSyncsFailing(false);
    assertThat(runOperation("sync")).isEqualTo("synced");
  }

  @Test
  void outboundTrafficIsDroppedSilentlyAndTheConnectionIsResetAfterwards() throws IOException {
    injector.dropTraffic(Integer.parseInt(runOperation("port")), false, true);
    assertThat(runOperation("transmit")).isEqualTo("SocketTimeoutException");
    injector.restoreTraffic();
    assertThat(runOperation("transmit")).isEqualTo("SocketException");
  }

  @Test
  void inboundTrafficIsDroppedOnlyForTheNamedPeer() throws IOException {
    injector.dropTraffic(FaultInjector.CLIENT_PORT, true, true);
    assertThat(runOperation("transmit")).isEqualTo("x");
    injector.dropTraffic(BROKER_PORT, true, false);
    assertThat(runOperation("transmit")).isEqualTo("SocketTimeoutException");
  }

  private String runOperation(String operation) throws IOException {
    probe.outputWriter().write(operation + "\n");
    probe.outputWriter().flush();
    return probe.inputReader().readLine();
  }
}
