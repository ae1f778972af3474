package io.orgledger.internal.engine;

import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.state.StateSettings;

/** The settings of a {@link LogEngine}. */
public record EngineSettings(LogSettings log, OwnershipSettings ownership, StateSettings state) {}
