package io.orgledger.internal.key;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.ErrorResponses;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts damaged stored state. */
public final class CorruptionReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorruptionReporter.class);

  private final Metrics.Counter corruptionCount;

  public CorruptionReporter(Metrics metrics) {
    corruptionCount = metrics.getCounter("corrupt_objects_total");
  }

  /** Returns the answer to the requests that need the damaged object. */
  public Response reportCorruption(String reason) {
    LOGGER.error("Stored state is unusable and is left unchanged: {}", reason);
    corruptionCount.increment();
    return ErrorResponses.createCorrupt(reason);
  }
}
