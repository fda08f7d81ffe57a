package dev.tiller.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Each action is retried, since the console replaces its elements. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  /** Skips the calling test if Chromium or its driver is not installed. */
  Browser() {
    ChromeOptions options = new ChromeOptions();
    options.setBinary(findExecutable("chromium"));
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--window-size=1280,1250",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findExecutable("chromedriver"))
                .build(),
            options);
  }

  void openUrl(String url) {
    driver.get(url);
  }

  void goBack() {
    driver.navigate().back();
  }

  void reloadPage() {
    driver.navigate().refresh();
  }

  /** Emulates a screen, since Chromium's window cannot be as narrow as a phone. */
  void setViewportWidth(int widthPx) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", widthPx, "height", 2200, "deviceScaleFactor", 1, "mobile", false));
  }

  void restoreViewport() {
    driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  List<Integer> measureWidths(String selector) {
    return driver.findElements(By.cssSelector(selector)).stream()
        .map(element -> element.getRect().width)
        .toList();
  }

  void waitForAbsence(String text) {
    retryAction(() -> assertThat(readText()).doesNotContain(text));
  }

  void clickElement(String label) {
    retryAction(
        () -> driver.findElement(By.xpath("(//a|//button|//option)[.='" + label + "']")).click());
  }

  void typeText(String inputLabel, String text) {
    retryAction(
        () ->
            driver
                .findElement(By.cssSelector("input[aria-label='" + inputLabel + "']"))
                .sendKeys(text));
  }

  Alert getDialog() {
    retryAction(() -> driver.switchTo().alert());
    return driver.switchTo().alert();
  }

  void waitForText(String... expected) {
    retryAction(() -> assertThat(readText()).contains(expected));
  }

  void waitForPattern(String expected) {
    retryAction(() -> assertThat(readText()).containsPattern(expected));
  }

  void selectText(String selector) {
    driver.executeScript(
        "getSelection().selectAllChildren(document.querySelector(arguments[0]))", selector);
  }

  /** Runs {@code script} in the page, and returns its result. */
  @Nullable Object runScript(String script) {
    return driver.executeScript(script);
  }

  Object readSelection() {
    return driver.executeScript("return getSelection().toString()");
  }

  int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  /** Returns script errors and policy violations. Refused API requests are not among them. */
  List<String> readErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches(".*/v1/.* Failed to load resource.*"))
        .toList();
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  String readText() {
    return driver.findElement(By.tagName("main")).getText();
  }

  private static void retryAction(ThrowingRunnable action) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(30))
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(action);
  }

  private static File findExecutable(String name) {
    Optional<File> executable =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(
        executable.isPresent(),
        name + " is not on PATH; install the packages chromium and chromium-driver");
    return executable.get();
  }
}
