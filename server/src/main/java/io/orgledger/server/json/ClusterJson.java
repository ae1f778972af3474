package io.orgledger.server.json;

import io.orgledger.api.Handoff;
import io.orgledger.api.KeyExplanation;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Quarantine;
import io.orgledger.json.JsonWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Members, handoffs and the diagnostics of a key. */
public final class ClusterJson {
  private ClusterJson() {}

  /** Begins an object with the view of the replica {@code replicaName}. */
  public static JsonWriter beginView(String replicaName, List<MemberInfo> members) {
    JsonWriter json =
        new JsonWriter().beginObject().putText("replica", replicaName).beginArray("members");
    for (MemberInfo member : members) {
      json.beginObject()
          .putText("name", member.name())
          .putText("state", member.state().name().toLowerCase(Locale.ROOT))
          .putNumber("generation", member.generation())
          .putText("address", member.address())
          .putText("log_id", member.logId())
          .putText("release", member.release())
          .endObject();
    }
    return json.endArray();
  }

  public static void putExplanation(JsonWriter json, KeyExplanation explanation) {
    json.putText("holder", explanation.holder())
        .putText("preferred_owner", explanation.preferredOwner())
        .putNumber("queue_depth", explanation.queueDepth())
        .putNumber("state_bytes", explanation.stateBytes())
        .putNumber("log_bytes", explanation.logBytes())
        .putNumber("request_count", explanation.requestCount())
        .putJson("forward_ms", formatMillis(explanation.forwardTime()))
        .putJson("load_ms", formatMillis(explanation.loadTime()))
        .putJson("execute_ms", formatMillis(explanation.executeTime()))
        .putJson("commit_ms", formatMillis(explanation.commitTime()));
    putHandoffs(json, explanation.handoffs());
    putQuarantine(json, explanation.quarantine(), /* withStacks= */ false);
    json.beginArray("problems");
    explanation.problems().forEach(json::addText);
    json.endArray();
  }

  /** Puts {@code items}, where an empty key stands for all keys. */
  public static void putQuarantine(
      JsonWriter json, List<Quarantine.Item> items, boolean withStacks) {
    json.beginArray("quarantine");
    for (Quarantine.Item item : items) {
      json.beginObject()
          .putText("key", Objects.requireNonNullElse(item.key(), ""))
          .putText("operation", item.operation())
          .putText("time", item.time().toString())
          .putText("reason", item.reason());
      if (withStacks) {
        json.putText("stack", String.join("\n", item.stack()));
      }
      json.endObject();
    }
    json.endArray();
  }

  public static void putHandoffs(JsonWriter json, List<Handoff> handoffs) {
    json.beginArray("handoffs");
    for (Handoff handoff : handoffs) {
      json.beginObject()
          .putText("org", handoff.key())
          .putNumber("round", handoff.round())
          .putText("time", handoff.time().toString())
          .putText("cause", handoff.cause())
          .putText("previous_holder", handoff.previousHolder())
          .putJson("duration_ms", formatMillis(handoff.duration()))
          .endObject();
    }
    json.endArray();
  }

  private static String formatMillis(Duration duration) {
    return BigDecimal.valueOf(duration.toNanos() / 1000, 3).toPlainString();
  }
}
