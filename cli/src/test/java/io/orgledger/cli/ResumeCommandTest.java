package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.Pauses;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreReader;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.Ledger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class ResumeCommandTest extends RestoreFixture {
  private static final String LINE =
      "{'org':'%s','jobs':[{'id':'j','cron':'@monthly','action':{'type':'webhook'}}]}\n";

  @BeforeEach
  void importOrgs() throws IOException {
    expectJson(0, target.importText(LINE.formatted("acme") + LINE.formatted("globex")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--cluster-id=0123456789abcdef",
        "--except=acme,globex",
        "--except=acme,globex --store=s3://ledger/test"
      })
  void resumesNothingWithAWrongFlag(String flags) throws Exception {
    target.startReplica();

    CommandResult result = target.runCommand(("resume --all " + flags).split(" ", -1));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).containsPattern("belongs to cluster|names no organization");
    assertThat(listPausedOrgs()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--json", "--store=s3://ledger/test"})
  void warnsOfExceptionThatIsNotPaused(String flag) throws Exception {
    target.startReplica();
    target.sendRequest("POST", "/v1/orgs/acme/resume", "");

    CommandResult result =
        target.runCommand("resume", "--all", "--except=acme", "--except=globex", flag);

    assertThat(result.err()).contains("--except acme is not paused").doesNotContain("globex");
    assertThat(listPausedOrgs()).containsExactly("globex");
  }

  @Test
  void sendsNothingToAnotherClusterAtAMembersAddress() throws IOException {
    expectJson(0, source.importText(LINE.formatted("acme")));
    Replica stopped = startReplica(source, "127.0.0.1:0");
    String address = stopped.getAddress();
    ((EmbeddedReplica) stopped).abort();

    try (Replica replica = startReplica(target, address)) {
      assertThat(replica.getAddress()).isEqualTo(address);
      assertThat(source.runCommand("resume", "--all").exitCode()).isEqualTo(1);
      assertThat(listPausedOrgs()).hasSize(2);
    }
  }

  @Test
  void resumesTheOthersIfOneOrganizationIsDamaged() throws Exception {
    GoldenFleetTest.putObjects(
        target, Map.of(ObjectNames.getHeadName("damaged"), ByteString.copyFromUtf8("not a head")));

    try (Replica replica = startReplica(target, "127.0.0.1:0")) {
      expectJson(
          0, target.runCommand("resume", "--json", "--all", "--except=damaged", "--except=acme"));
      assertThat(listPausedOrgs()).containsExactly("acme");
      expectJson(1, target.runCommand("resume", "--json", "--all", "--except=acme"));
      assertThatThrownBy(() -> Pauses.resumeAll(replica)).hasMessageContaining("key damaged");
      assertThat(listPausedOrgs()).isEmpty();
    }
  }

  @Test
  void resumesTheOthersThroughHttpIfAnExcludedOrganizationIsDamaged() throws Exception {
    GoldenFleetTest.putObjects(
        target, Map.of(ObjectNames.getHeadName("damaged"), ByteString.copyFromUtf8("not a head")));
    target.startReplica();

    expectJson(
        0, target.runCommand("resume", "--json", "--all", "--except=damaged", "--except=acme"));

    assertThat(listPausedOrgs()).containsExactly("acme");
  }

  @Test
  void resumesTheOthersThroughHttpIfANamedOrganizationIsDamaged() throws Exception {
    GoldenFleetTest.putObjects(
        target, Map.of(ObjectNames.getHeadName("damaged"), ByteString.copyFromUtf8("not a head")));
    target.startReplica();

    CommandResult result = target.runCommand("resume", "--json", "acme", "damaged", "globex");

    assertThat(listPausedOrgs()).isEmpty();
    assertThat(expectJson(1, result).path("failed_orgs").asInt()).isEqualTo(1);
    assertThat(result.err()).contains("/v1/orgs/damaged");
  }

  /** Calls the search of {@code resume --store --all}, whose own timeout is too long for a test. */
  @Test
  void findsPausedOrganizationsBesideManyFailingHeads() throws IOException {
    List<String> failingOrgs = IntStream.range(0, 40).mapToObj(index -> "org" + index).toList();
    expectJson(0, target.importText(failingOrgs.stream().map(LINE::formatted).collect(joining())));
    // "b3Jn" is "org" in base64. The pattern does not match the name of a probe.
    target
        .emulator
        .createAdminClient()
        .addFault(
            FaultRule.of(FaultRule.Action.ERROR)
                .withMethod(RequestType.GET)
                .withNamePattern("heads/.*-b3Jn[\\w-]+$"));
    List<String> pausedOrgs = new ArrayList<>();
    List<String> unreadableOrgs = new ArrayList<>();

    var settings = StoreAccessSettings.DEFAULT.withTimeout(Duration.ofSeconds(4));
    try (StoreReader reader = StoreReader.open(target.getLocation(), settings)) {
      Pauses.forEachPage(reader, pausedOrgs::addAll, (org, failure) -> unreadableOrgs.add(org));
    }

    assertThat(pausedOrgs).containsExactlyInAnyOrder("acme", "globex");
    assertThat(unreadableOrgs).containsExactlyInAnyOrderElementsOf(failingOrgs);
  }

  private List<String> listPausedOrgs() {
    try (StoreReader reader = StoreReader.open(target.getLocation())) {
      return Pauses.selectPaused(reader, List.of("acme", "globex"));
    }
  }

  private static Replica startReplica(TestDeployment deployment, String address) {
    Replica replica =
        Replica.newBuilder()
            .setStore(deployment.getLocation())
            .setListenAddress(address)
            .setApiToken(TestDeployment.TOKEN)
            .addApplication(Ledger.newApplication())
            .build();
    replica.start();
    return replica;
  }
}
