package io.orgledger.internal.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.store.CorruptObjectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a state with a map and a list of requests, through checkpoints and takeovers. */
@Tag("slow")
class KeyStateModelTest {
  private static final int STEP_COUNT = 600;
  private static final String[] NAME_PARTS = {"a", "b", "c", "/", "\0", "é", "\uffee", "😀"};

  private final NavigableMap<String, ByteString> expectedEntries =
      new TreeMap<>(
          Comparator.comparing(
              ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator()));
  private final List<StoredRequest> expectedRequests = new ArrayList<>();

  /** What a log would hold: overlapping deltas that lead from the head to the current version. */
  private final List<Delta> log = new ArrayList<>();

  private StateFixture fixture;
  private RandomGenerator random;
  private KeyState state;
  private Snapshot head = Snapshot.getDefaultInstance();
  private long baseVersion;
  private long round = 1;
  private boolean hasClears;
  private List<CheckpointResult> pendingCheckpoint;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("state.seedCount", 90));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelAndDeletesExactlyTheUnreachablePages(long seed) throws Exception {
    random = new SplittableRandom(seed);
    fixture =
        new StateFixture(
            seed,
            new StateSettings(
                random.nextInt(3) * 3000L,
                random.nextInt(400),
                1 + random.nextInt(400),
                1 + random.nextInt(3),
                3 + random.nextInt(40),
                Long.MAX_VALUE,
                1));
    state = fixture.open(head);
    boolean hasTakeovers = seed % 2 == 0;
    hasClears = seed % 3 == 2;
    for (int step = 0; step < STEP_COUNT; step++) {
      // Alternating phases make the tree grow and shrink by several levels.
      int deletePercent = step / 150 % 2 == 0 ? 15 : 85;
      int action = random.nextInt(100);
      if (action < 45) {
        applyRandomWrite(deletePercent);
      } else if (action < 60) {
        checkRandomReads();
      } else if (action < 78) {
        advanceCheckpoint();
      } else if (action < 80 && hasTakeovers) {
        takeOver();
      } else {
        for (int count = random.nextInt(40); count > 0; count--) {
          fixture.runStep();
        }
      }
    }
    if (hasTakeovers) {
      takeOver();
    }
    fixture.runUntilIdle();
    if (pendingCheckpoint != null) {
      advanceCheckpoint();
    }
    head = fixture.saveCheckpoint(state, round);
    state.discard();
    fixture.runUntilIdle();

    assertThat(fixture.objects.keySet()).isEqualTo(auditHead().reachableNames());
    state = fixture.openCold(head);
    checkWholeState();
  }

  private PageAuditor.Audit auditHead() {
    PageAuditor.Audit audit = fixture.audit(head);
    assertThat(audit.failures()).isEmpty();
    return audit;
  }

  private String createName() {
    StringBuilder name = new StringBuilder();
    for (int count = random.nextInt(5); count > 0; count--) {
      name.append(NAME_PARTS[random.nextInt(NAME_PARTS.length)]);
    }
    return name.toString();
  }

  private String selectName() {
    String name = createName();
    String existing = expectedEntries.ceilingKey(name);
    return existing != null && random.nextBoolean() ? existing : name;
  }

  private ByteString createBytes() {
    byte[] bytes = new byte[random.nextInt(random.nextInt(10) == 0 ? 400 : 12)];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private void applyRandomWrite(int deletePercent) {
    List<Mutation> mutations = new ArrayList<>();
    if (hasClears && random.nextInt(25) == 0) {
      mutations.add(Mutation.CLEAR);
      expectedEntries.clear();
      expectedRequests.replaceAll(request -> request.hideErasedContent(Long.MAX_VALUE));
    }
    for (int count = random.nextInt(random.nextInt(10) == 0 ? 60 : 4); count > 0; count--) {
      String name = selectName();
      if (random.nextInt(100) < deletePercent) {
        name = Objects.requireNonNullElse(expectedEntries.ceilingKey(name), name);
        mutations.add(new Mutation(name, null));
        expectedEntries.remove(name);
      } else {
        ByteString value = createBytes();
        mutations.add(new Mutation(name, value));
        expectedEntries.put(name, value);
      }
    }
    long loggedVersion = state.getVersion();
    List<StoredRequest> requests = new ArrayList<>();
    for (int count = random.nextInt(random.nextInt(20) == 0 ? 50 : 3); count > 0; count--) {
      Request request = fixture.createRequest().build();
      assertThat(fixture.findRequest(state, request)).isEqualTo(new RequestLookup.New());
      requests.add(
          new StoredRequest(
              request.getIdHigh(),
              request.getIdLow(),
              request.getRequestHash(),
              random.nextBoolean() ? fixture.wallMillis : StoredRequest.NO_TIMESTAMP,
              loggedVersion + 1,
              random.nextInt(4) == 0 ? createBytes() : ByteString.EMPTY,
              count % 3 == 2));
    }
    expectedRequests.addAll(requests);
    fixture.advanceClocks(Duration.ofSeconds(1));
    state.applyWrite(mutations, requests, fixture.wallMillis, loggedVersion + 1000);
    log.add(state.encodeDelta(random.nextLong(baseVersion, loggedVersion + 1)));
  }

  private void checkRandomReads() {
    String name = selectName();
    assertThat(fixture.<ByteString>read(state, pins -> state.get(name, pins)))
        .isEqualTo(expectedEntries.get(name));
    checkScan(
        selectName(),
        random.nextInt(4) == 0 ? null : selectName(),
        random.nextBoolean() ? Direction.ASCENDING : Direction.DESCENDING,
        random.nextInt(30));
    if (!expectedRequests.isEmpty()) {
      checkRetry(expectedRequests.get(random.nextInt(expectedRequests.size())));
    }
  }

  private void checkScan(String from, String to, Direction direction, int limit) {
    NavigableMap<String, ByteString> tail = expectedEntries.tailMap(from, true);
    List<StateEntry> expected =
        (direction == Direction.ASCENDING ? tail : tail.descendingMap())
            .entrySet().stream()
                .filter(entry -> to == null || tail.comparator().compare(entry.getKey(), to) < 0)
                .limit(limit)
                .map(entry -> new StateEntry(entry.getKey(), entry.getValue()))
                .toList();
    List<StateEntry> actual =
        fixture.read(state, pins -> state.scan(from, to, direction, limit, pins));

    assertThat(actual).isEqualTo(expected);
  }

  private void checkRetry(StoredRequest stored) {
    Request.Builder retry =
        Request.newBuilder()
            .setIdHigh(stored.idHigh())
            .setIdLow(stored.idLow())
            .setRequestHash(stored.requestHash());
    var duplicate =
        new RequestLookup.Duplicate(stored.version(), stored.result(), stored.rejected());
    assertThat(fixture.findRequest(state, retry.build())).isEqualTo(duplicate);
    boolean isErased = stored.version() < state.getErasure().getVersion();
    assertThat(fixture.findRequest(state, retry.setRequestHash(~stored.requestHash()).build()))
        .isEqualTo(isErased ? duplicate : new RequestLookup.Conflict(stored.version()));
  }

  private void checkWholeState() {
    checkScan("", null, Direction.ASCENDING, Integer.MAX_VALUE);
    checkScan("", null, Direction.DESCENDING, Integer.MAX_VALUE);
    List<StoredRequest> requests = fixture.listRequests(state);
    requests.sort(Comparator.comparingLong(StoredRequest::idHigh));
    assertThat(requests).isEqualTo(expectedRequests);
    assertThat(state.getStateBytes())
        .isGreaterThanOrEqualTo(
            expectedEntries.entrySet().stream()
                .mapToLong(entry -> entry.getKey().getBytes(UTF_8).length + entry.getValue().size())
                .sum());
  }

  /** Starts a checkpoint, or saves the one that is prepared. */
  private void advanceCheckpoint() {
    if (pendingCheckpoint == null) {
      pendingCheckpoint = new ArrayList<>();
      state.prepareCheckpoint(round, pendingCheckpoint::add);
    } else if (!pendingCheckpoint.isEmpty()) {
      Checkpoint checkpoint = (Checkpoint) pendingCheckpoint.get(0);
      pendingCheckpoint = null;
      head = checkpoint.snapshot();
      assertThat(head.getBuffer().getItems().size() + head.getBuffer().getIds().getRecords().size())
          .isLessThanOrEqualTo(fixture.settings.headBufferBytes());
      baseVersion = head.getBuffer().getLastVersion();
      checkpoint.onSaved().run();
      assertThat(state.getLogBytes() == 0).isEqualTo(state.getVersion() == baseVersion);
    }
  }

  /** Abandons the state with its I/O in flight, and rebuilds it from the head and the log. */
  private void takeOver() throws CorruptObjectException {
    if (random.nextBoolean()) {
      state.discard();
    }
    pendingCheckpoint = null;
    KeyState replayed = fixture.open(head);
    List<Delta> applied = new ArrayList<>();
    for (Delta delta : log) {
      if (delta.getLastVersion() > replayed.getVersion()) {
        replayed.applyDelta(delta);
        applied.add(delta);
      }
    }
    assertThat(fixture.replayState(head, applied).encodeSnapshot().getBuffer())
        .isEqualTo(replayed.encodeSnapshot().getBuffer());
    assertThat(replayed.getVersion()).isEqualTo(state.getVersion());
    assertThat(replayed.getNextDueMillis()).isEqualTo(state.getNextDueMillis());
    head = replayed.encodeSnapshot();
    baseVersion = replayed.getVersion();
    log.clear();
    round++;
    state = fixture.openCold(head);
    auditHead();
    checkWholeState();
  }
}
