package io.orgledger.internal.log;

import io.orgledger.internal.proto.Delta;
import java.util.List;

/**
 * Selects the records of one round of a key that have a version above {@code afterVersion}.
 *
 * @param knownDeltas saved records from an earlier read, which the result includes. Records up to
 *     their last version are not read again
 */
public record RecordQuery(String key, long round, long afterVersion, List<Delta> knownDeltas) {
  public RecordQuery(String key, long round, long afterVersion) {
    this(key, round, afterVersion, List.of());
  }

  long getKnownVersion() {
    long version = afterVersion;
    for (Delta delta : knownDeltas) {
      version = Math.max(version, delta.getLastVersion());
    }
    return version;
  }
}
