package io.orgledger.acceptance.check;

import io.orgledger.acceptance.history.Call;
import java.util.List;

/**
 * A result or a rejection that some answer reported as saved.
 *
 * @param call the attempt that saved it or, if that answer was lost, a duplicate
 * @param earliestMicros the write cannot have been saved before this time
 * @param attempts all attempts with its id and content, in the order of their start
 */
record SavedWrite(Call call, long earliestMicros, List<Call> attempts) {
  long getVersion() {
    return call.getVersion();
  }
}
