package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.SortedItems;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Store requests, limits and failures, with the default settings unless a test says otherwise. */
class PagedStateStoreTest {
  private static final String READS = "page_reads_total";
  private static final String WRITES = "page_writes_total";

  private StateFixture fixture = new StateFixture(1, StateSettings.DEFAULT);

  private static String formatName(int index) {
    return "entry/" + (1_000_000 + index);
  }

  private static ByteString createValue(int sizeBytes) {
    return ByteString.copyFrom(new byte[sizeBytes]);
  }

  private Snapshot buildState(int entryCount, int valueBytes, int idCount) {
    return fixture.build(
        1,
        new StateImage(
            idCount + 1L,
            0,
            IntStream.range(0, entryCount)
                .mapToObj(index -> new StateEntry(formatName(index), createValue(valueBytes)))
                .iterator(),
            LongStream.rangeClosed(1, idCount)
                .mapToObj(
                    id ->
                        new StoredRequest(
                            -id, 0, 0, fixture.wallMillis, id, ByteString.EMPTY, false))
                .iterator(),
            0));
  }

  private void useMaxStateBytes(long maxStateBytes) {
    fixture = new StateFixture(1, new StateSettings(0, 192, 128, 2, 32, maxStateBytes, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 20_000})
  void readsOneLeafAndOneFilterInParallelForFirstWriteToColdKey(int kilobyteCount) {
    KeyState state = fixture.openCold(buildState(kilobyteCount, 1000, 5000));
    Request request = fixture.createRequest().build();
    long readCount = fixture.getCounter(READS);

    PagePins pins = new PagePins();
    assertThatThrownBy(() -> state.findRequest(request, fixture.wallMillis, pins))
        .isInstanceOf(PageMissException.class);
    assertThatThrownBy(() -> state.get(formatName(25), pins)).isInstanceOf(PageMissException.class);
    fixture.<LoadResult>await(callback -> state.loadPages(pins, callback));

    assertThat(state.findRequest(request, fixture.wallMillis, pins))
        .isEqualTo(new RequestLookup.New());
    assertThat(state.get(formatName(25), pins)).isEqualTo(createValue(1000));
    assertThat(fixture.getCounter(READS) - readCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"ASCENDING, 0, 19000", "DESCENDING, 1000, 999"})
  void pinsFewLeavesInScanPastDeletedEntries(
      Direction direction, int firstDeletedIndex, int expectedIndex) {
    KeyState state = fixture.openCold(buildState(20_000, 1000, 0));
    fixture.write(
        state,
        fixture.createRequest().build(),
        IntStream.range(firstDeletedIndex, firstDeletedIndex + 19_000)
            .mapToObj(index -> new Mutation(formatName(index), null))
            .toArray(Mutation[]::new));
    Function<PagePins, String> readFirstName =
        pins -> {
          assertThat(pins.getRequiredBytes()).isLessThan(4 << 20);
          return state.scan("", null, direction, 1, pins).get(0).name();
        };

    // Two requests take turns, so each also loads leaves that the other finds deleted.
    Queue<PagePins> requests = new ArrayDeque<>(List.of(new PagePins(), new PagePins()));
    while (!requests.isEmpty()) {
      PagePins pins = requests.remove();
      try {
        assertThat(readFirstName.apply(pins)).isEqualTo(formatName(expectedIndex));
      } catch (PageMissException e) {
        requests.add(pins);
      }
      if (requests.stream().allMatch(PagePins::hasMisses)) {
        requests.forEach(
            missed -> fixture.<LoadResult>await(callback -> state.loadPages(missed, callback)));
      }
    }

    fixture.write(
        state, fixture.createRequest().build(), new Mutation(formatName(5000), createValue(1)));
    assertThat(fixture.read(state, readFirstName)).isEqualTo(formatName(5000));
    fixture.saveCheckpoint(state, 2);
    assertThat(fixture.read(state, readFirstName)).isEqualTo(formatName(5000));
  }

  /** The tombstones fit the head, so no checkpoint removes their leaves. */
  @Test
  void pinsFewLeavesInScanPastDeletedEntriesDuringCheckpoints() {
    fixture = new StateFixture(1, StateSettings.DEFAULT.withCacheBytes(1 << 20));
    KeyState state = fixture.openCold(buildState(1_000, 30_000, 0));
    fixture.write(
        state,
        fixture.createRequest().build(),
        IntStream.range(0, 400)
            .mapToObj(index -> new Mutation(formatName(index), null))
            .toArray(Mutation[]::new));
    PagePins pins = new PagePins();
    List<StateEntry> entries = List.of();

    for (int runCount = 0; runCount < 100 && entries.isEmpty(); runCount++) {
      assertThat(pins.getRequiredBytes()).isLessThan(4 << 20);
      try {
        entries = state.scan("", null, Direction.ASCENDING, 1, pins);
      } catch (PageMissException e) {
        fixture.<LoadResult>await(callback -> state.loadPages(pins, callback));
        fixture.writeIds(state, 1);
        fixture.saveCheckpoint(state, 2);
      }
    }

    assertThat(entries).extracting(StateEntry::name).containsExactly(formatName(400));
  }

  @ParameterizedTest
  @CsvSource({"4, 2, 1", "1000, 4, 21", "5000, 6, 87"})
  void widensReadaheadOfRequestThatIteratesWithShortScans(
      int entryCount, int expectedRunCount, long maxReadCount) {
    KeyState state = fixture.openCold(buildState(10_000, 1000, 0));
    long readCount = fixture.getCounter(READS);
    AtomicInteger runCount = new AtomicInteger();

    fixture.read(
        state,
        pins -> {
          runCount.incrementAndGet();
          for (int index = 0; index < entryCount; index += 4) {
            assertThat(state.scan(formatName(index), null, Direction.ASCENDING, 4, pins))
                .hasSize(4);
          }
          return entryCount;
        });

    assertThat(runCount).hasValue(expectedRunCount);
    assertThat(fixture.getCounter(READS) - readCount).isLessThanOrEqualTo(maxReadCount);
  }

  @Test
  void reportsNoFailureForPageThatIsCollectedBeforeCheckpointIsKnownToBeSaved() {
    fixture = new StateFixture(1, StateSettings.DEFAULT.withCacheBytes(0));
    KeyState state = fixture.openCold(buildState(200, 1000, 0));
    List<String> droppedNames = List.copyOf(fixture.objects.keySet());
    PagePins pins = new PagePins();
    assertThatThrownBy(() -> state.get(formatName(0), pins)).isInstanceOf(PageMissException.class);
    for (int index = 0; index < 200; index++) {
      fixture.write(
          state,
          fixture.createRequest().build(),
          new Mutation(formatName(index), createValue(999)));
    }
    var checkpoint =
        (Checkpoint)
            fixture.<CheckpointResult>await(callback -> state.prepareCheckpoint(2, callback));
    droppedNames.forEach(fixture.objects::remove);
    List<LoadResult> results = new ArrayList<>();

    state.loadPages(pins, results::add);
    fixture.runUntilIdle();
    checkpoint.onSaved().run();
    fixture.runUntilIdle();

    assertThat(results).containsExactly(new Loaded());
  }

  @Test
  void loadsLeavesOfPrefetchedNamesInParallel() {
    KeyState state = fixture.openCold(buildState(5000, 1000, 0));
    List<String> names = IntStream.range(0, 50).mapToObj(index -> formatName(index * 100)).toList();
    PagePins pins = new PagePins();

    assertThatThrownBy(() -> state.prefetchPages(names, pins))
        .isInstanceOf(PageMissException.class);
    fixture.<LoadResult>await(callback -> state.loadPages(pins, callback));

    assertThat(names).allMatch(name -> createValue(1000).equals(state.get(name, pins)));
  }

  @Test
  void buildsRunsThatKeepVersionsAndRarelyMatchNewIds() {
    Snapshot snapshot = buildState(0, 0, 300_000);
    assertThat(fixture.objects.keySet()).isEqualTo(fixture.audit(snapshot).reachableNames());
    assertThat(snapshot.getIdRunsCount()).isLessThanOrEqualTo(2);
    KeyState state = fixture.open(snapshot);
    long readCount = fixture.getCounter(READS);

    for (int count = 0; count < 100_000; count++) {
      assertThat(fixture.findRequest(state, fixture.createRequest().build()))
          .isEqualTo(new RequestLookup.New());
    }

    assertThat(fixture.getCounter(READS) - readCount).isLessThan(15);
    for (long id = 1; id <= 300_000; id += 97) {
      assertThat(fixture.findRequest(state, Request.newBuilder().setIdHigh(-id).build()))
          .isEqualTo(new RequestLookup.Duplicate(id, ByteString.EMPTY, false));
    }
  }

  @Test
  void flushesOnlyIdsAsOneObjectWhenEntriesAreSmall() {
    KeyState state = fixture.open(Snapshot.getDefaultInstance());
    Snapshot snapshot = null;
    for (int checkpoint = 0; checkpoint < 48; checkpoint++) {
      for (int write = 0; write < 135; write++) {
        fixture.write(state, fixture.createRequest().build(), new Mutation("a", createValue(20)));
      }
      snapshot = fixture.saveCheckpoint(state, 1);
    }

    assertThat(fixture.getCounter(WRITES)).isEqualTo(12);
    assertThat(fixture.objects).hasSize(1);
    assertThat(snapshot.hasRoot()).isFalse();
  }

  @Test
  void encodesTypicalWriteInUnder70Bytes() {
    KeyState state = fixture.open(buildState(0, 0, 1000));
    fixture.write(
        state, fixture.createRequest().build(), new Mutation("m/api_calls", createValue(10)));

    assertThat(state.encodeDelta(1001).getSerializedSize()).isLessThan(70);
  }

  @Test
  void coalescesConcurrentLoadsOfPage() {
    KeyState state = fixture.openCold(buildState(50, 1000, 0));
    List<LoadResult> results = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      PagePins pins = new PagePins();
      assertThatThrownBy(() -> state.get(formatName(0), pins))
          .isInstanceOf(PageMissException.class);
      state.loadPages(pins, results::add);
    }
    fixture.runUntilIdle();

    assertThat(results).hasSize(10).containsOnly(new Loaded());
    assertThat(fixture.getCounter(READS)).isEqualTo(1);
  }

  @Test
  void keepsFilterAndHotLeafDuringScanLargerThanCache() {
    fixture = new StateFixture(1, StateSettings.DEFAULT.withCacheBytes(500_000));
    KeyState state = fixture.open(buildState(3000, 1000, 1000));
    Request request = fixture.createRequest().build();
    fixture.findRequest(state, request);
    fixture.read(state, pins -> state.get(formatName(0), pins));
    fixture.read(state, pins -> state.get(formatName(0), pins));

    for (int count = 0; count < 2; count++) {
      List<StateEntry> entries =
          fixture.read(state, pins -> state.scan("", null, Direction.ASCENDING, 3000, pins));
      assertThat(entries).hasSize(3000);
    }

    assertThat(state.get(formatName(0), new PagePins())).isNotNull();
    assertThat(state.findRequest(request, fixture.wallMillis, new PagePins())).isNotNull();
    assertThat(fixture.getCounter("page_cache_bytes")).isBetween(400_000L, 500_000L);
  }

  @Test
  void clearsLargeKeyWithoutReadingItAndDeletesItsPages() {
    KeyState state = fixture.openCold(buildState(3000, 1000, 0));
    long readCount = fixture.getCounter(READS);

    assertThat(state.findLimitViolation(List.of(Mutation.CLEAR), ByteString.EMPTY, new PagePins()))
        .isNull();
    state.applyWrite(List.of(Mutation.CLEAR), List.of(), fixture.wallMillis, 0);

    assertThat(state.scan("", null, Direction.ASCENDING, 1, new PagePins())).isEmpty();
    assertThat(fixture.getCounter(READS)).isEqualTo(readCount);
    assertThat(state.encodeDelta(state.getVersion() - 1).getSerializedSize()).isLessThan(20);
    assertThat(state.advanceErasure(2)).isEqualTo(new KeyState.SaveCheckpoint());
    fixture.saveCheckpoint(state, 2);
    fixture.runUntilIdle();
    assertThat(state.advanceErasure(2)).isInstanceOf(KeyState.PurgeLogs.class);
    assertThat(fixture.objects).isEmpty();
  }

  @Test
  void failsCheckpointOfLeafOutsideTheRangeOfItsReference() throws Exception {
    Snapshot snapshot = buildState(3000, 1000, 0);
    Node root = Node.decode("head", snapshot.getRoot());
    List<Item> children = root.items().toList();
    children.set(0, children.get(0).withReference(children.get(2).getReference()));
    KeyState state =
        fixture.openCold(
            snapshot.toBuilder()
                .setRoot(new Node(root.height(), SortedItems.of(children)).encode())
                .build());
    Mutation large = new Mutation(formatName(0), ByteString.copyFrom(new byte[20_000]));
    state.applyWrite(List.of(large), List.of(), fixture.wallMillis, 0);

    CheckpointResult result = fixture.await(callback -> state.prepareCheckpoint(2, callback));

    assertThat(result)
        .isInstanceOfSatisfying(
            PageFailure.class,
            failure -> assertThat(failure.reason()).contains("pages/", "outside the range"));
  }

  @Test
  void refusesVersionThatAnIdRecordCannotHold() {
    Delta delta = Delta.newBuilder().setLastVersion(1L << 48).build();

    assertThatThrownBy(() -> fixture.open(Snapshot.getDefaultInstance()).applyDelta(delta))
        .hasMessageContaining("out of range");
    assertThatThrownBy(
            () ->
                fixture.store.openState(
                    StateFixture.KEY, Snapshot.newBuilder().setBuffer(delta).build()))
        .hasMessageContaining("out of range");
  }

  @Test
  void needsNoLoadAfterWarmingCacheWithHint() throws Exception {
    Snapshot snapshot = buildState(500, 1000, 1000);
    KeyState holder = fixture.open(snapshot);
    holder.get(formatName(7), new PagePins());
    PagedStateStore successor = fixture.createStore();

    successor.warmCache(StateFixture.KEY, holder.getWarmHint(), () -> {});
    fixture.runUntilIdle();

    KeyState state = successor.openState(StateFixture.KEY, snapshot);
    assertThat(state.get(formatName(7), new PagePins())).isNotNull();
    assertThat(state.findRequest(fixture.createRequest().build(), 0, new PagePins()))
        .isEqualTo(new RequestLookup.New());
  }

  @Test
  void keepsLargestValueOutOfHeadAndDeletesItsPageWithTheEntry() {
    KeyState state = fixture.open(Snapshot.getDefaultInstance());
    ByteString value = createValue(StateSettings.MAX_VALUE_BYTES);
    fixture.write(state, fixture.createRequest().build(), new Mutation("large", value));
    Snapshot snapshot = fixture.saveCheckpoint(state, 1);
    assertThat(snapshot.getSerializedSize()).isLessThan(200);
    assertThat(state.getMemoryBytes()).isLessThan(2000);
    assertThat(fixture.<ByteString>read(state, pins -> state.get("large", pins))).isEqualTo(value);

    fixture.write(state, fixture.createRequest().build(), new Mutation("large", null));
    fixture.saveCheckpoint(state, 1);

    assertThat(fixture.objects).isEmpty();
  }

  private String findViolation(KeyState state, Mutation... mutations) {
    return fixture.read(
        state, pins -> state.findLimitViolation(List.of(mutations), ByteString.EMPTY, pins));
  }

  @Test
  void refusesOversizedOrMalformedWrites() {
    KeyState state = fixture.open(Snapshot.getDefaultInstance());

    assertThat(findViolation(state, new Mutation("a", createValue((8 << 20) + 1))))
        .isEqualTo("the value of a has 8388609 bytes, above the limit of 8388608");
    assertThat(findViolation(state, new Mutation("é".repeat(1025), null))).contains("2050 bytes");
    assertThat(findViolation(state, new Mutation("\ud83d", null))).contains("unpaired surrogate");
    assertThat(state.findLimitViolation(List.of(), createValue((1 << 20) + 1), new PagePins()))
        .contains("the result");
  }

  @Test
  void measuresScatteredChangesOfAFullKeyOnceWithoutPinningTheirLeaves() {
    int entryCount = 2000;
    fixture =
        new StateFixture(1, new StateSettings(0, 16 << 10, 1024, 256, 1024, entryCount * 213L, 16));
    KeyState state = fixture.openCold(buildState(entryCount, 200, 0));
    for (int index = 0; index < entryCount; index += 2) {
      // Only the last of these changes frees space.
      ByteString value = index < entryCount - 2 ? createValue(200) : null;
      state.applyWrite(
          List.of(new Mutation(formatName(index), value)), List.of(), fixture.wallMillis, 0);
    }

    String violation =
        fixture.read(
            state,
            pins -> {
              assertThat(pins.getRequiredBytes()).isLessThan(100_000);
              return state.findLimitViolation(
                  List.of(new Mutation("a", createValue(212))), ByteString.EMPTY, pins);
            });

    assertThat(violation).isNull();
    long readCount = fixture.getCounter(READS);
    fixture.write(state, fixture.createRequest().build(), new Mutation(formatName(1), null));
    assertThat(findViolation(state, new Mutation("a", createValue(425)))).isNull();
    assertThat(findViolation(state, new Mutation("a", createValue(426)))).contains("426001 bytes");
    assertThat(fixture.getCounter(READS) - readCount).isLessThan(10);

    KeyState successor = fixture.openCold(state.encodeSnapshot());
    fixture.write(successor, fixture.createRequest().build(), new Mutation(formatName(2), null));
    assertThat(findViolation(successor, new Mutation("a", createValue(639))))
        .contains("426001 bytes");
    fixture.write(successor, fixture.createRequest().build(), new Mutation(formatName(4), null));
    assertThat(findViolation(successor, new Mutation("a", createValue(852))))
        .contains("426001 bytes");
  }

  @Test
  void enforcesStateLimitExactlyAndAllowsWritesThatDoNotGrow() {
    useMaxStateBytes(100 * 20);
    KeyState state = fixture.open(buildState(100, 7, 0));

    assertThat(findViolation(state, new Mutation("a", createValue(0))))
        .isEqualTo("the key's state after this write has 2001 bytes, above the limit of 2000");
    assertThat(findViolation(state, new Mutation(formatName(0), createValue(7)))).isNull();
    fixture.write(state, fixture.createRequest().build(), new Mutation(formatName(1), null));
    assertThat(findViolation(state, new Mutation("a", createValue(19)))).isNull();
    assertThat(findViolation(state, new Mutation("a", createValue(20)))).contains("2001 bytes");
  }

  private LoadResult loadFirstEntry(KeyState state, Runnable beforeLoad) {
    PagePins pins = new PagePins();
    assertThatThrownBy(() -> state.get(formatName(0), pins)).isInstanceOf(PageMissException.class);
    beforeLoad.run();
    return fixture.await(callback -> state.loadPages(pins, callback));
  }

  @Test
  void reportsCorruptAndMissingPages() {
    KeyState state = fixture.openCold(buildState(50, 1000, 0));
    String name = fixture.objects.firstKey();
    ByteString body = fixture.objects.get(name).body();

    fixture.objects.put(name, new Found(body.substring(0, body.size() - 1), "damaged"));
    assertThat(loadFirstEntry(state, () -> {}))
        .isEqualTo(new PageFailure("object " + name + ": checksum mismatch", false));
    fixture.objects.clear();
    PageFailure missing = new PageFailure("object " + name + " is missing", true);
    assertThat(loadFirstEntry(state, () -> {})).isEqualTo(missing);

    fixture.write(state, fixture.createRequest().build(), new Mutation("a", createValue(20_000)));
    assertThat(fixture.<CheckpointResult>await(callback -> state.prepareCheckpoint(1, callback)))
        .isEqualTo(missing);
  }

  @Test
  void reportsIdPageThatEndsBeforeItsBlock() {
    KeyState state = fixture.open(buildState(0, 0, 1000));
    fixture.objects.replaceAll((name, found) -> new Found(found.body().substring(0, 9), "damaged"));
    PagePins pins = new PagePins();

    assertThatThrownBy(() -> state.findRequest(Request.newBuilder().setIdHigh(-1).build(), 0, pins))
        .isInstanceOf(PageMissException.class);

    assertThat(fixture.<LoadResult>await(callback -> state.loadPages(pins, callback)))
        .isInstanceOfSatisfying(
            PageFailure.class, failure -> assertThat(failure.reason()).contains("truncated"));
  }

  @Test
  void rerunsReadWhenOwnCheckpointDeletesTheMissedPage() {
    fixture = new StateFixture(1, StateSettings.DEFAULT.withCacheBytes(0));
    KeyState state = fixture.open(buildState(20, 1000, 0));
    fixture.write(state, fixture.createRequest().build(), new Mutation("a", createValue(20_000)));

    assertThat(loadFirstEntry(state, () -> fixture.saveCheckpoint(state, 1)))
        .isEqualTo(new Loaded());
  }

  @Test
  void collectsOnlyUnreachablePagesOfLowerRounds() {
    useMaxStateBytes(Long.MAX_VALUE);
    Snapshot snapshot = buildState(40, 100, 40);
    Set<String> expectedNames = new HashSet<>(fixture.objects.keySet());
    for (long round = 1; round <= 3; round++) {
      String name = ObjectNames.getPageName(StateFixture.KEY, round, 0);
      fixture.objects.put(name, new Found(ByteString.EMPTY, "orphan"));
      if (round >= 2) {
        expectedNames.add(name);
      }
    }

    fixture.saveCheckpoint(fixture.open(snapshot), 2);

    assertThat(fixture.objects.keySet()).isEqualTo(expectedNames);
  }

  @Test
  void leavesExistingPagesWhenBuildingAnotherImageOfTheKey() {
    useMaxStateBytes(Long.MAX_VALUE);
    Snapshot existing = buildState(40, 100, 40);

    fixture.build(
        5, new StateImage(1, 0, Collections.emptyIterator(), Collections.emptyIterator(), 0));

    assertThat(fixture.audit(existing).failures()).isEmpty();
  }
}
