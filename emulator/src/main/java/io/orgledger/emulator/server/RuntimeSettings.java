package io.orgledger.emulator.server;

import io.orgledger.emulator.admin.Behavior;
import io.orgledger.emulator.admin.LatencyModel;

/** The settings that the admin API can change while the emulator runs. */
final class RuntimeSettings {
  volatile LatencyModel latencyModel;
  volatile Behavior behavior = Behavior.DEFAULT;

  RuntimeSettings(LatencyModel latencyModel) {
    this.latencyModel = latencyModel;
  }
}
