package io.orgledger.acceptance.history;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * What a client asks for.
 *
 * @param target the invoice id or job id, or the cursor of a listing; otherwise empty
 * @param requestId the event id or the {@code Idempotency-Key}; empty for a read
 */
public record Request(Kind kind, String org, String target, String requestId, JsonNode body) {
  public static Request ofRead(Kind kind, String org, String target) {
    return new Request(kind, org, target, "", Json.newObject());
  }

  public static Request ofRead(Kind kind, String org) {
    return ofRead(kind, org, "");
  }

  public Request withBody(JsonNode newBody) {
    return new Request(kind, org, target, requestId, newBody);
  }
}
