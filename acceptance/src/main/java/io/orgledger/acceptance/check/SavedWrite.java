package io.orgledger.acceptance.check;

import io.orgledger.acceptance.history.Call;

/**
 * A write that some answer reported as saved.
 *
 * @param call the attempt that applied it or, if that answer was lost, a duplicate
 * @param earliestMicros the write cannot have been applied before this time
 */
record SavedWrite(Call call, long earliestMicros) {
  long getVersion() {
    return call.getVersion();
  }
}
