package io.orgledger.testkit.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.Ping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedCpuTest {
  private static final long MILLISECOND = MILLISECONDS.toNanos(1);
  private static final Machine MACHINE =
      new Machine(new CpuCosts(0, 0, MILLISECOND, 10 * MILLISECOND, 0, 0, 0), 1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("a");
  private final long originNanos = process.getNanos();
  private final List<Long> eventMillis = new ArrayList<>();

  @Test
  void delaysTimerByBacklogOfSlowMachine() {
    process.setMachine(new Machine(MACHINE.costs(), 2));
    process.schedule(5 * MILLISECOND, this::recordTime);

    addBacklog(100);
    world.runFor(Duration.ofSeconds(1));

    assertThat(eventMillis).containsExactly(200L);
    assertThat(process.getBusyNanos()).isEqualTo(200 * MILLISECOND);
  }

  @Test
  void readsPingAheadOfBacklogAndOtherMessageAfterIt() {
    process.setMachine(MACHINE);
    process.getNetwork().setListener(new TimeRecorder());
    addBacklog(200);
    world.runFor(Duration.ofMillis(5));

    Network sender = world.startProcess("b").getNetwork();
    sender.send("a", PeerMessage.getDefaultInstance());
    sender.send("a", PeerMessage.newBuilder().setPing(Ping.getDefaultInstance()).build());
    world.runFor(Duration.ofSeconds(1));

    // One slice of 20 ms or the whole backlog, and then one connection and two packets.
    assertThat(eventMillis).containsExactly(32L, 212L);
  }

  @Test
  void chargesColdJvmLessWithEachAmountOfWork() {
    process.setColdMachine(MACHINE);

    addBacklog(10);
    world.runFor(Duration.ofSeconds(1));
    long firstNanos = process.getBusyNanos();
    addBacklog(3000);
    world.runFor(Duration.ofSeconds(10));
    long warmNanos = process.getBusyNanos();
    addBacklog(10);
    world.runFor(Duration.ofSeconds(1));

    assertThat(firstNanos).isGreaterThan(25 * MILLISECOND);
    assertThat(process.getBusyNanos() - warmNanos).isBetween(10 * MILLISECOND, 11 * MILLISECOND);
  }

  @Test
  void runsNoTaskWhilePaused() {
    process.setMachine(MACHINE);
    process.execute(this::recordTime);
    process.pause();

    world.runFor(Duration.ofSeconds(1));
    process.resume();
    world.runFor(Duration.ofSeconds(1));

    assertThat(eventMillis).containsExactly(1000L);
  }

  private void addBacklog(int millis) {
    for (int index = 0; index < millis; index++) {
      process.execute(() -> process.chargeCpu(MILLISECOND));
    }
  }

  private void recordTime() {
    eventMillis.add(NANOSECONDS.toMillis(process.getNanos() - originNanos));
  }

  private final class TimeRecorder implements Network.Listener {
    @Override
    public void onMessage(PeerMessage message) {
      recordTime();
    }

    @Override
    public void onConnectionFailure(String address, boolean refused) {
      throw new AssertionError("the connection to " + address + " failed");
    }
  }
}
