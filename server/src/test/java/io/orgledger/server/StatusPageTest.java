package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.orgledger.api.Replica;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/**
 * Runs the page in headless Chromium, and leaves a screenshot in {@code target/status-page.png}.
 */
@Tag("slow")
class StatusPageTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();
  private static final String TOKEN = "secret-api-token";
  private static final String MARKUP = "<img src=x onerror=alert(1)></td>";
  private static ChromeDriver browser;

  @BeforeAll
  static void startBrowser() {
    Optional<File> chromium = findExecutable("chromium");
    Optional<File> driver = findExecutable("chromedriver");
    assumeTrue(
        chromium.isPresent() && driver.isPresent(), "chromium or chromedriver is not on PATH");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.get())
            .addArguments(
                "--headless",
                "--window-size=1200,1200",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      // Chromium does not start as root with its sandbox.
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsMembersLoadAndHandoffsWithIdentifiersAsText() throws IOException {
    ApiClient api = FLEET.getClient(0);
    browser.get(api.baseUrl() + "/");
    waitUntil(() -> getText("members-title").contains("2 joined"));

    // Some of these keys are placed on the first replica.
    for (int index = 0; index < 16; index++) {
      api.postEvents(formatEvent("e", MARKUP + index, "m", 1, Instant.now()));
    }
    String savedWrites = api.getJson("/v1/status").at("/load/saved_writes").asText();
    waitUntil(() -> getText("load").contains("Saved writes\n" + savedWrites + "\n"));

    assertThat(getText("members")).contains(FLEET.getCluster().getReplica(1).getName());
    assertThat(getText("handoffs")).contains(MARKUP, "created");
    assertThat(getText("busiest")).contains(MARKUP);
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    Files.write(Path.of("target/status-page.png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  @Test
  void asksForTheTokenAndReportsAStoppedServer() {
    Replica replica = FLEET.getCluster().getReplica(0);
    var settings = new ServerSettings(TestFleet.FREE_PORT, TOKEN, null, null, null, 1);
    try (LedgerServer server = LedgerServer.start(replica, settings)) {
      browser.get(server.getUrl() + "/");
      WebElement tokenField = browser.findElement(By.id("token"));
      waitUntil(tokenField::isDisplayed);
      tokenField.sendKeys("wrong", Keys.ENTER);
      waitUntil(() -> getText("error").contains("refused"));
      assertThat(browser.getPageSource()).doesNotContain(replica.getName());

      tokenField.sendKeys(TOKEN, Keys.ENTER);
      waitUntil(() -> getText("members").contains(replica.getName()));
      assertThat(tokenField.isDisplayed()).isFalse();
      assertThat(browser.getPageSource() + browser.getCurrentUrl()).doesNotContain(TOKEN);
    }
    waitUntil(() -> getText("error").contains("Cannot read the status"));
  }

  private static String getText(String id) {
    return browser.findElement(By.id(id)).getText();
  }

  private static Optional<File> findExecutable(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
