package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.DeadlineStore;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.fsck.Finding.Kind;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the golden bucket, and checks what fsck reports and deletes. */
@Tag("slow")
class BucketCheckerTest {
  private static final String KEY = "acme";
  private static final String HEAD = ObjectNames.getHeadName(KEY);

  private final GoldenBucket bucket = GoldenBucket.load(1);

  /** The last replica had written runs that its root did not reference yet. */
  @BeforeEach
  void removeUnreferencedRuns() {
    List<Finding> findings = bucket.runFsck(false);
    assertThat(findings)
        .allMatch(
            finding ->
                finding.kind() == Kind.UNREFERENCED && finding.objectName().contains("/run-"));
    findings.forEach(finding -> bucket.objects.remove(finding.objectName()));
  }

  private List<String> listNames(String part) {
    List<String> names =
        bucket.objects.keySet().stream().filter(name -> name.contains(part)).toList();
    assertThat(names).isNotEmpty();
    return names;
  }

  private Head readHead() throws CorruptObjectException {
    return StoredHead.decode(KEY, bucket.objects.get(HEAD)).head();
  }

  private void flipByte(String name, int indexFromEnd) {
    byte[] bytes = bucket.objects.get(name).body().toByteArray();
    bytes[bytes.length - 1 - indexFromEnd] ^= 1;
    bucket.putObject(name, ByteString.copyFrom(bytes));
  }

  /** Runs a collecting check, which must leave a damaged bucket as it is. */
  private List<String> listDamage() {
    Map<String, Found> original = Map.copyOf(bucket.objects);
    List<Finding> findings = bucket.runFsck(true);
    assertThat(bucket.objects).isEqualTo(original);
    return findings.stream().map(finding -> finding.kind() + " " + finding.objectName()).toList();
  }

  @Test
  void reportsNothingForIntactBucket() {
    assertThat(listDamage()).isEmpty();
  }

  @Test
  void collectsObjectsThatProbesHaveLeft() {
    ByteString oneByte = ByteString.copyFromUtf8("0");
    bucket.putObject("probes/00000001", oneByte);
    Map<String, Found> original = Map.copyOf(bucket.objects);
    for (String part : List.of(HEAD, ObjectNames.getPagePrefix(KEY), "/root", "/run-")) {
      bucket.putObject(listNames(part).get(0) + ".probe", oneByte);
    }
    bucket.putObject("probes/00000002", ByteString.copyFrom(new byte[10_000]));

    assertThat(bucket.runFsck(true))
        .hasSize(5)
        .allMatch(finding -> finding.kind() == Kind.COLLECTABLE);

    assertThat(bucket.objects).isEqualTo(original);
  }

  @Test
  void reportsEachMissingOrCorruptPage() {
    for (String name : listNames(ObjectNames.getPagePrefix(KEY))) {
      Found original = bucket.objects.get(name);
      flipByte(name, 0);
      assertThat(listDamage()).containsExactly("CORRUPT " + name);
      bucket.objects.remove(name);
      assertThat(listDamage()).containsExactly("MISSING " + name);
      bucket.objects.put(name, original);
    }
  }

  @Test
  void reportsPageWithContentsOfAnother() {
    List<String> names = listNames(ObjectNames.getPagePrefix(KEY));
    bucket.objects.put(names.get(0), bucket.objects.get(names.get(1)));

    assertThat(listDamage()).containsExactly("CORRUPT " + names.get(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"heads/", "/root", "/run-", "members/", "generations/", "challenge"})
  void reportsCorruptTruncatedAndNewerObjects(String part) {
    for (String name : listNames(part)) {
      ByteString body = bucket.objects.get(name).body();
      flipByte(name, 0);
      assertThat(listDamage()).contains("CORRUPT " + name);
      bucket.putObject(name, body.substring(0, body.size() / 2));
      assertThat(listDamage()).contains("CORRUPT " + name);
      bucket.putObject(
          name, body.substring(0, 4).concat(ByteString.fromHex("63")).concat(body.substring(5)));
      assertThat(bucket.runFsck(false))
          .contains(new Finding(Kind.CORRUPT, name, "unknown format version 99, expected 1 to 4"));
      bucket.putObject(name, body);
    }
  }

  @Test
  void reportsMissingRunAndTheKeysThatNeedIt() {
    List<String> names = listNames("/run-");
    names.forEach(bucket.objects::remove);

    assertThat(listDamage())
        .containsAll(names.stream().map(name -> "MISSING " + name).toList())
        .contains("UNREADABLE " + HEAD);
  }

  @Test
  void reportsLogWhoseObjectsAreAllMissing() throws Exception {
    String rootName = ObjectNames.getRootName(readHead().getLogId());
    listNames(ObjectNames.LOG_PREFIX).forEach(bucket.objects::remove);

    assertThat(listDamage()).containsOnlyOnce("MISSING " + rootName, "UNREADABLE " + HEAD);
  }

  @Test
  void reportsMissingHeadAndKeepsItsPages() {
    bucket.objects.remove(HEAD);

    assertThat(listDamage())
        .contains(
            "MISSING " + HEAD, "UNREFERENCED " + listNames(ObjectNames.getPagePrefix(KEY)).get(0));
  }

  @Test
  void reportsMissingMemberObject() throws Exception {
    listNames(ObjectNames.MEMBER_PREFIX).forEach(bucket.objects::remove);

    assertThat(listDamage())
        .containsExactly(
            "MISSING members/" + ObjectNames.formatLogId(readHead().getLogId()) + ".*");
  }

  @Test
  void reportsVersionGapBetweenHeadAndLog() throws Exception {
    Head.Builder head = readHead().toBuilder();
    head.getSnapshotBuilder().getBufferBuilder().clearIds().setLastVersion(70);
    bucket.putObject(HEAD, ObjectFormat.HEAD.encode(head.build()));

    assertThat(listDamage()).containsExactly("UNREADABLE " + HEAD);
  }

  @Test
  void collectsOnlyLowerRoundPagesAndRunsOfRetiredLogs() throws Exception {
    Head head = readHead();
    String retiredRoot =
        listNames("/root").stream()
            .filter(name -> !name.equals(ObjectNames.getRootName(head.getLogId())))
            .findAny()
            .orElseThrow();
    List<String> collectable =
        List.of(
            ObjectNames.getPageName(KEY, head.getRound() - 1, 0),
            retiredRoot.replace("root", "run-999"));
    List<String> retained =
        List.of(
            ObjectNames.getPageName(KEY, head.getRound(), 0),
            ObjectNames.getPageName(KEY, head.getRound() + 1, 0),
            ObjectNames.getPageName("key without head", 1, 0),
            ObjectNames.getPagePrefix(KEY) + "notes.txt",
            ObjectNames.getRunName(head.getLogId(), 999),
            "heads/00",
            "logs/notes.txt");
    retained.forEach(name -> bucket.putObject(name, ByteString.EMPTY));
    Set<String> expectedNames = Set.copyOf(bucket.objects.keySet());
    collectable.forEach(name -> bucket.putObject(name, ByteString.EMPTY));

    List<Finding> findings = bucket.runFsck(false);
    assertThat(selectNames(findings, Kind.COLLECTABLE)).hasSameElementsAs(collectable);
    assertThat(selectNames(findings, Kind.UNREFERENCED)).hasSameElementsAs(retained);
    assertThat(bucket.objects.keySet()).containsAll(collectable);

    bucket.runFsck(true);
    assertThat(bucket.objects.keySet()).isEqualTo(expectedNames);
  }

  private static List<String> selectNames(List<Finding> findings, Kind kind) {
    return findings.stream()
        .filter(finding -> finding.kind() == kind)
        .map(Finding::objectName)
        .toList();
  }

  @Test
  void reportsNoDamageAndDeletesNothingNeededWhileReplicasWriteAndCrash() {
    List<Finding> findings = new ArrayList<>();
    int[] checkCount = {0};
    bucket.world.getStore().setLatency(LatencyModel.S3_STANDARD);
    Runnable check =
        new Runnable() {
          @Override
          public void run() {
            checkCount[0]++;
            bucket.startFsck(true, findings::add, this);
          }
        };
    check.run();

    for (int index = 0; index < 5; index++) {
      SimulatedReplica replica = bucket.startReplica("replica-" + index, ClusterSettings.TINY);
      int firstStep = GoldenBucket.WRITE_COUNT + 1 + 60 * index;
      bucket.submitSteps(replica, firstStep, firstStep + 59);
      replica.getProcess().crash();
    }
    findings.addAll(bucket.runFsck(false));

    assertThat(checkCount[0]).isGreaterThan(10);
    assertThat(findings).isNotEmpty().noneMatch(finding -> finding.kind().isDamage());
  }

  @Test
  void readsEachHeadOnce() {
    SimulatedProcess process = bucket.world.startProcess("fsck");
    List<String> readNames = new ArrayList<>();
    ObjectStore store =
        new ForwardingObjectStore(new InMemoryObjectStore(bucket.objects, process::execute, 1000)) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            readNames.add(request.name());
            delegate.get(request, callback);
          }
        };

    new BucketChecker(process, store, 16, 64 << 20, false, finding -> {}).start(() -> {});
    bucket.world.runFor(Duration.ofSeconds(10));

    assertThat(readNames)
        .filteredOn(ObjectNames::isHeadName)
        .containsExactlyInAnyOrderElementsOf(listNames(ObjectNames.HEAD_PREFIX));
  }

  @Test
  void namesEachObjectWhoseGetsFail() {
    for (String name : List.of(HEAD, listNames(ObjectNames.getPagePrefix(KEY)).get(0))) {
      SimulatedProcess process = bucket.world.startProcess("fsck " + name);
      ObjectStore store =
          new ForwardingObjectStore(
              new InMemoryObjectStore(bucket.objects, process::execute, 1000)) {
            @Override
            public void get(GetRequest request, Consumer<GetResult> callback) {
              delegate.get(
                  request,
                  result ->
                      callback.accept(
                          request.name().equals(name)
                              ? new Failed(FailureKind.TRANSIENT, "500")
                              : result));
            }
          };
      List<Finding> findings = new ArrayList<>();
      var finished = new AtomicBoolean();
      new BucketChecker(process, store, 1, 64 << 20, true, findings::add)
          .start(() -> finished.set(true));

      bucket.world.runFor(Duration.ofSeconds(50));

      assertThat(finished).isTrue();
      assertThat(findings).containsExactly(new Finding(Kind.UNREADABLE, name, "500"));
    }
  }

  @Test
  void reportsStoreThatFailsEveryRequest() {
    SimulatedProcess process = bucket.world.startProcess("fsck");
    bucket.world.getStore().disconnectClient("fsck");
    List<String> failures = new ArrayList<>();
    ObjectStore store =
        new DeadlineStore(
            process.getStore(), process, Duration.ofSeconds(60).toNanos(), failures::add);
    new BucketChecker(process, store, 1, 64 << 20, false, finding -> {}).start(() -> {});

    bucket.world.runFor(Duration.ofSeconds(59));
    assertThat(failures).isEmpty();
    bucket.world.runFor(Duration.ofSeconds(60));
    assertThat(failures).isNotEmpty();
  }
}
