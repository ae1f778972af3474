package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.store.ObjectFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A replay of more items than one step or one chunk has. */
@Tag("slow")
class LargeReplayTest {
  private final StateFixture fixture = new StateFixture(1, StateSettings.DEFAULT);
  private final NavigableMap<String, ByteString> expectedEntries = new TreeMap<>(EntryNames.ORDER);

  @Test
  void keepsTheNewestItemOfEachNamePackedAndCheckpointsIt() {
    KeyState state = replayRandomWrites();

    assertThat(state.getMemoryBytes()).isLessThan(2L * state.encodeSnapshot().getSerializedSize());
    assertEntries(state);
    assertEntries(fixture.openCold(fixture.saveCheckpoint(state, 2)));
  }

  @Test
  void encodesALargeHeadAsProtobufDoes() throws Exception {
    Head head =
        Head.newBuilder()
            .setKey("acme")
            .setSnapshot(replayRandomWrites().encodeSnapshot())
            .addPastRounds(1)
            .addPastRounds(7)
            .build();

    ByteString frame = ObjectFormat.HEAD.encode(head);

    assertThat(frame.size()).isGreaterThan(1 << 20);
    assertThat(frame.substring(ObjectFormat.HEADER_BYTES).toByteArray())
        .isEqualTo(head.toByteArray());
    assertThat(
            ObjectFormat.HEAD.decode(
                "head", ByteString.copyFrom(frame.toByteArray()), Head.parser()))
        .isEqualTo(head);
  }

  private KeyState replayRandomWrites() {
    KeyState source = fixture.open(Snapshot.getDefaultInstance());
    writeRandomItems(source);
    Snapshot head = source.encodeSnapshot();
    List<Delta> deltas = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      writeRandomItems(source);
      // Each delta overlaps the previous version.
      deltas.add(source.encodeDelta(index));
    }
    return fixture.replayState(head, deltas);
  }

  private void writeRandomItems(KeyState state) {
    ByteString value = ByteString.copyFromUtf8("version " + state.getVersion());
    List<Mutation> mutations = new ArrayList<>();
    for (int index = 0; index < 40_000; index++) {
      String name = createRandomName();
      boolean isDeletion = index % 10 == 0;
      mutations.add(new Mutation(name, isDeletion ? null : value));
      expectedEntries.compute(name, (unused, previous) -> isDeletion ? null : value);
    }
    StoredRequest request = StoredRequest.of(fixture.createRequest().build(), value);
    state.applyWrite(mutations, List.of(request), fixture.wallMillis, 0);
  }

  private String createRandomName() {
    return List.of("a", "\uFFFD", "😀").get(fixture.getRandom().nextInt(3))
        + fixture.getRandom().nextInt(40_000);
  }

  private void assertEntries(KeyState state) {
    assertScan(state, "", null, Direction.ASCENDING, expectedEntries);
    for (int index = 0; index < 20; index++) {
      String from = createRandomName();
      String to = createRandomName();
      ByteString value = fixture.read(state, pins -> state.get(from, pins));
      assertThat(value).isEqualTo(expectedEntries.get(from));
      if (EntryNames.compare(from, to) < 0) {
        NavigableMap<String, ByteString> expected = expectedEntries.subMap(from, true, to, false);
        assertScan(state, from, to, Direction.ASCENDING, expected);
        assertScan(state, from, to, Direction.DESCENDING, expected.descendingMap());
      }
    }
  }

  private void assertScan(
      KeyState state,
      String from,
      String to,
      Direction direction,
      Map<String, ByteString> expected) {
    List<StateEntry> scanned =
        fixture.read(state, pins -> state.scan(from, to, direction, Integer.MAX_VALUE, pins));
    assertThat(scanned)
        .isEqualTo(
            expected.entrySet().stream()
                .map(entry -> new StateEntry(entry.getKey(), entry.getValue()))
                .toList());
  }
}
