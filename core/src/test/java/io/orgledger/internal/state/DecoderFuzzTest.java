package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Damages payloads and gives them valid checksums. A decoder may accept the result or report
 * corruption; any other exception, then or in a later read, fails the test.
 */
class DecoderFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("state.fuzzCount", 4000);

  private final StateFixture fixture = new StateFixture(1, StateSettings.TINY.withCacheBytes(0));
  private final RandomGenerator random = new SplittableRandom(2);
  private final List<Request> requests = new ArrayList<>();
  private final Snapshot snapshot;
  private final Delta delta;
  private int corruptionCount;

  DecoderFuzzTest() {
    KeyState state = fixture.open(Snapshot.getDefaultInstance());
    addWrites(state, 24);
    fixture.saveCheckpoint(state, 1);
    addWrites(state, 2);
    snapshot = state.encodeSnapshot();
    addWrites(state, 3);
    delta = state.encodeDelta(25);
  }

  private void addWrites(KeyState state, int count) {
    for (int index = 0; index < count; index++) {
      Request request = fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build();
      requests.add(request);
      ByteString value = ByteString.copyFromUtf8("é".repeat(random.nextInt(40)));
      state.applyWrite(
          List.of(new Mutation("n" + random.nextInt(100), index % 7 == 1 ? null : value)),
          List.of(StoredRequest.of(request, index % 2 == 0 ? value : ByteString.EMPTY)),
          fixture.wallMillis,
          0);
    }
  }

  private byte[] damage(ByteString original) {
    byte[] bytes = original.toByteArray();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(bytes.length);
      switch (random.nextInt(4)) {
        case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[index] = (byte) random.nextInt();
        case 2 -> bytes[index] = 0;
        default -> Arrays.fill(bytes, index, Math.min(bytes.length, index + 4), (byte) -1);
      }
    }
    return bytes;
  }

  private void runRead(KeyState state, Consumer<PagePins> read) {
    PagePins pins = new PagePins();
    LoadResult result = new Loaded();
    while (result instanceof Loaded) {
      try {
        read.accept(pins);
        return;
      } catch (PageMissException e) {
        result = fixture.await(callback -> state.loadPages(pins, callback));
      }
    }
    corruptionCount++;
  }

  private void readState(KeyState state) {
    runRead(state, pins -> state.scan("", null, Direction.DESCENDING, 100, pins));
    runRead(state, pins -> state.get("n50", pins));
    runRead(state, pins -> state.scanRequests(0, pins));
    for (int count = 0; count < 4; count++) {
      Request request = requests.get(random.nextInt(requests.size()));
      runRead(state, pins -> state.findRequest(request, fixture.wallMillis, pins));
    }
    state.encodeSnapshot();
  }

  @Test
  void reportsDamagedSnapshotsAndDeltas() {
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      try {
        boolean damagesDelta = iteration % 2 == 0;
        KeyState state =
            fixture.store.openState(
                StateFixture.KEY,
                damagesDelta ? snapshot : Snapshot.parseFrom(damage(snapshot.toByteString())));
        state.applyDelta(damagesDelta ? Delta.parseFrom(damage(delta.toByteString())) : delta);
        readState(state);
      } catch (CorruptObjectException e) {
        corruptionCount++;
      } catch (InvalidProtocolBufferException e) {
        // The frame of a head or log record reports this before the state sees it.
      }
    }
    assertThat(corruptionCount).isGreaterThan(ITERATION_COUNT / 10);
  }

  @Test
  void reportsDamagedPages() {
    List<String> names = List.copyOf(fixture.objects.keySet());
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      String name = names.get(random.nextInt(names.size()));
      Found original = fixture.objects.get(name);
      fixture.objects.put(name, new Found(damageFirstFrame(name, original.body()), "damaged"));
      readState(fixture.open(snapshot));
      corruptionCount += fixture.audit(snapshot).failures().size();
      fixture.objects.put(name, original);
    }
    assertThat(corruptionCount).isGreaterThan(ITERATION_COUNT / 10);
  }

  private ByteString damageFirstFrame(String name, ByteString body) {
    int length =
        snapshot.getIdRunsList().stream()
            .flatMap(run -> PageAddress.listFilters(StateFixture.KEY, run).stream())
            .filter(address -> address.getObjectName().equals(name))
            .mapToInt(PageAddress::length)
            .findAny()
            .orElse(body.size());
    ByteBuffer frame = ByteBuffer.wrap(damage(body.substring(0, length)));
    CRC32C checksum = new CRC32C();
    checksum.update(frame.array(), Integer.BYTES, length - Integer.BYTES);
    frame.putInt(0, (int) checksum.getValue());
    return ByteString.copyFrom(frame).concat(body.substring(length));
  }
}
