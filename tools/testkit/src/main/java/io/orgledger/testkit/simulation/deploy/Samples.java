package io.orgledger.testkit.simulation.deploy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One value from each of several replicas or restarts. */
public final class Samples {
  private final List<Double> values = new ArrayList<>();

  void addValue(double value) {
    values.add(value);
  }

  public int getCount() {
    return values.size();
  }

  /** Returns the median, or NaN if there are no values. */
  public double getMedian() {
    return values.isEmpty() ? Double.NaN : values.stream().sorted().toList().get(values.size() / 2);
  }

  /** Returns the maximum, or NaN if there are no values. */
  public double getMax() {
    return values.isEmpty() ? Double.NaN : Collections.max(values);
  }
}
