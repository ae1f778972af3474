package io.orgledger.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulatedWorldTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<String> events = new ArrayList<>();
  private final SimulatedProcess first = startProcess("a");
  private final SimulatedProcess second = startProcess("b");

  @Test
  void defersTasksDuringPauseAndHonorsCancellation() {
    first.pause();
    first.execute(() -> events.add("deferred"));
    var timer = first.schedule(1, () -> events.add("cancelled"));
    world.runFor(SETTLE_TIME);
    assertThat(events).isEmpty();

    timer.cancel();
    first.resume();
    world.runFor(SETTLE_TIME);
    assertThat(events).containsExactly("deferred");
  }

  @Test
  void closesAndRefusesConnectionsAfterCrash() {
    sendMessage(first, "b");
    second.crash();
    world.runFor(SETTLE_TIME);
    sendMessage(first, "b");
    assertThat(events).containsExactly("b received", "b refused=false", "b refused=true");
  }

  @Test
  void staysSilentAfterPowerLoss() {
    second.powerOff();
    sendMessage(first, "b");
    assertThat(events).isEmpty();
  }

  @Test
  void cutsOnlyOneDirectionOfLink() {
    world.getNetwork().cutLink("a", "b");
    sendMessage(first, "b");
    sendMessage(second, "a");
    assertThat(events).containsExactly("a received");
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, Accepted, true",
    "FAIL, Failed, false",
    "THROTTLE, Failed, false",
    "TIME_OUT, Failed, false",
    "DROP_RESPONSE, Failed, true",
    "DUPLICATE, Rejected, true",
    "LAND_LATE, Failed, true"
  })
  void answersAndAppliesPutAccordingToFault(StoreFault fault, String result, boolean stored) {
    world.getStore().setFaultSelector(request -> fault);
    assertThat(putObject()).extracting(r -> r.getClass().getSimpleName()).containsExactly(result);
    assertThat(world.getStore().getObjects().containsKey("name")).isEqualTo(stored);
  }

  @Test
  void appliesHeldPutAfterClientTimeout() {
    HeldRequest hold = world.getStore().holdNext(request -> request.isPut("name"));
    List<PutResult> results = putObject();
    assertThat(world.getStore().getObjects()).isEmpty();

    assertThat(hold.release()).isInstanceOf(Accepted.class);
    world.runFor(SETTLE_TIME);
    assertThat(results).singleElement().isInstanceOf(Failed.class);
  }

  private List<PutResult> putObject() {
    List<PutResult> results = new ArrayList<>();
    first
        .getStore()
        .put("name", ByteString.copyFromUtf8("x"), PutCondition.IF_ABSENT, results::add);
    world.runFor(SETTLE_TIME);
    return results;
  }

  private void sendMessage(SimulatedProcess source, String targetAddress) {
    source.getNetwork().send(targetAddress, PeerMessage.getDefaultInstance());
    world.runFor(SETTLE_TIME);
  }

  private SimulatedProcess startProcess(String address) {
    SimulatedProcess process = world.startProcess(address);
    process
        .getNetwork()
        .setListener(
            new Network.Listener() {
              @Override
              public void onMessage(PeerMessage message) {
                events.add(address + " received");
              }

              @Override
              public void onConnectionFailure(String peerAddress, boolean refused) {
                events.add(peerAddress + " refused=" + refused);
              }
            });
    return process;
  }
}
