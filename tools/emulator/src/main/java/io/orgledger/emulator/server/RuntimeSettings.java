package io.orgledger.emulator.server;

import io.orgledger.emulator.admin.Behavior;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LimitEnforcer;
import io.orgledger.emulator.admin.ServiceLimits;

/** The settings that the admin API can change while the emulator runs. */
final class RuntimeSettings {
  volatile LatencyModel latencyModel;
  volatile Behavior behavior = Behavior.DEFAULT;
  volatile LimitEnforcer limiter;

  RuntimeSettings(LatencyModel latencyModel, ServiceLimits limits) {
    limiter = new LimitEnforcer(limits, System.nanoTime());
    this.latencyModel = latencyModel;
  }
}
