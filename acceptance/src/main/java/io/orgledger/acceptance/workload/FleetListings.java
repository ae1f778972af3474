package io.orgledger.acceptance.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Records full listings of the organizations as one read of each. */
record FleetListings(RetryingClient client, Recorder recorder, BooleanSupplier isLoadRunning) {
  /**
   * Requests all pages, each through a random replica, and records the entries of {@code orgs}. An
   * organization that the listing lacks reads as version 0, and a repeated one as malformed.
   */
  void listOrgs(Kind kind, Set<String> orgs) {
    long startMicros = recorder.getTimeMicros();
    Set<String> unlistedOrgs = new HashSet<>(orgs);
    String cursor = "";
    do {
      Call page = client.sendRequest(Request.ofRead(kind, "", cursor));
      for (JsonNode entry : page.response().path("orgs")) {
        String org = Json.getText(entry, "org");
        if (orgs.contains(org)) {
          recordEntry(org, page.startMicros(), unlistedOrgs.remove(org) ? entry : Json.newObject());
        }
      }
      if (page.status() != 200 || !isLoadRunning.getAsBoolean()) {
        return;
      }
      cursor = page.response().path("next_cursor").asText("");
    } while (!cursor.isEmpty());
    for (String org : unlistedOrgs) {
      recordEntry(org, startMicros, Json.newObject("org", org, "round", 0, "version", 0));
    }
  }

  private void recordEntry(String org, long startMicros, JsonNode entry) {
    recorder.recordCall(Request.ofRead(Kind.LISTED_ORG, org), startMicros, 200, entry);
  }
}
