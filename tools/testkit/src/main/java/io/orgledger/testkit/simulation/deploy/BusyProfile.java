package io.orgledger.testkit.simulation.deploy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;

/** The busy fraction of several cores, for each second after an event of their own. */
public final class BusyProfile {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  private final SimulatedWorld world;
  private long secondCount;
  private final List<Samples> fractionsBySecond = new ArrayList<>();

  BusyProfile(SimulatedWorld world, long secondCount) {
    this.world = world;
    this.secondCount = secondCount;
  }

  /** Returns the fractions of each whole second in which a sampled process was alive. */
  public List<Samples> getFractionsBySecond() {
    return fractionsBySecond;
  }

  /** Samples {@code process} from now on. */
  void addProcess(SimulatedProcess process) {
    sampleSecond(process, 0);
  }

  void stopSampling() {
    secondCount = 0;
  }

  private void sampleSecond(SimulatedProcess process, int second) {
    long startBusyNanos = process.getBusyNanos();
    world.schedule(
        SECOND_NANOS,
        () -> {
          if (second < secondCount && process.isAlive()) {
            if (second == fractionsBySecond.size()) {
              fractionsBySecond.add(new Samples());
            }
            fractionsBySecond
                .get(second)
                .addValue((double) (process.getBusyNanos() - startBusyNanos) / SECOND_NANOS);
            sampleSecond(process, second + 1);
          }
        });
  }
}
