package io.orgledger.server.json;

import io.orgledger.api.Erasure;
import io.orgledger.api.IdCollisions;
import io.orgledger.api.RequestId;
import io.orgledger.json.JsonWriter;
import java.time.Instant;

/** The JSON of an organization's erasure and id collisions. */
public final class OrganizationJson {
  private OrganizationJson() {}

  public static void putErasure(JsonWriter json, Erasure erasure) {
    Instant completionTime = erasure.completionTime();
    json.putText("status", erasure.isComplete() ? "complete" : "pending")
        .putNumber("erasure_version", erasure.version())
        .putTime("started_at", erasure.startTime().toEpochMilli())
        .putTime("completed_at", completionTime == null ? null : completionTime.toEpochMilli());
  }

  public static void putCollisions(JsonWriter json, IdCollisions collisions) {
    json.putNumber("count", collisions.count())
        .putNumber("searched_version", collisions.searchedVersion())
        .putObjects("collisions", collisions.latest(), OrganizationJson::putCollision);
  }

  private static void putCollision(JsonWriter json, IdCollisions.Collision collision) {
    RequestId id = collision.id();
    json.putText(
            "id_fingerprint",
            new RequestId(id.fingerprintHigh(), id.fingerprintLow(), null).toString())
        .putNumber("first_version", collision.firstVersion())
        .putTime("first_timestamp", collision.firstId().timestampMillis())
        .putNumber("version", collision.version())
        .putTime("timestamp", id.timestampMillis());
  }
}
