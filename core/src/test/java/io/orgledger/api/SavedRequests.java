package io.orgledger.api;

import java.util.ArrayList;
import java.util.List;

/** Reads request ids as an export does. */
final class SavedRequests {
  private SavedRequests() {}

  static List<SavedRequest> scanRequests(StoreReader reader, String key) {
    List<SavedRequest> requests = new ArrayList<>();
    KeyVisitor visitor =
        new KeyVisitor() {
          @Override
          public void onStart(long round, long version, boolean paused, long requestFloorMillis) {
            requests.clear();
          }

          @Override
          public void onEntry(Entry entry) {}

          @Override
          public void onTimer(Timer timer) {}

          @Override
          public void onOutboxEntry(OutboxEntry entry) {}

          @Override
          public void onRequest(SavedRequest request) {
            requests.add(request);
          }
        };
    reader.scanKey(key, visitor).join();
    return requests;
  }
}
