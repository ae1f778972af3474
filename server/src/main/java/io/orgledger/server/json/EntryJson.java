package io.orgledger.server.json;

import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.Addition;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Condition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.EventOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.TransactionResult;

/** The application's entries, and transactions on them. */
public final class EntryJson {
  private EntryJson() {}

  public static TransactionRequest parseTransaction(JsonFields body) {
    body.allowOnly("conditions", "operations");
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    body.getObjects("conditions").forEach(fields -> request.addConditions(parseCondition(fields)));
    body.getObjects("operations").forEach(fields -> request.addOperations(parseOperation(fields)));
    return Transactions.checkRequest(request.build());
  }

  public static void putResult(JsonWriter json, TransactionResult result) {
    json.putObjects(
        "results",
        result.getSumsList(),
        (element, sum) -> {
          if (!sum.isEmpty()) {
            element.putText("value", sum);
          }
        });
  }

  public static void putEntry(JsonWriter json, ApplicationEntry entry) {
    json.putText("name", entry.getName())
        .putJson("value", entry.getValueJson())
        .putNumber("entry_version", entry.getVersion());
  }

  private static Condition.Builder parseCondition(JsonFields fields) {
    fields.allowOnly("name", "exists", "equals", "entry_version");
    Condition.Builder condition = Condition.newBuilder().setName(fields.getIdentifier("name"));
    if (fields.has("exists")) {
      condition.setExists(fields.getBoolean("exists"));
    }
    if (fields.hasValue("equals")) {
      condition.setEqualsJson(fields.getJson("equals"));
    }
    if (fields.has("entry_version")) {
      condition.setVersion(fields.getInteger("entry_version"));
    }
    return condition;
  }

  private static EntryOperation.Builder parseOperation(JsonFields fields) {
    EntryOperation.Builder operation = EntryOperation.newBuilder();
    switch (fields.getText("type")) {
      case "put" ->
          operation.setPutJson(fields.allowOnly("type", "name", "value").getJson("value"));
      case "delete" -> {
        fields.allowOnly("type", "name");
        operation.setDelete(true);
      }
      case "add" ->
          operation.setAdd(parseAddition(fields.allowOnly("type", "name", "amount", "min", "max")));
      case "event" -> {
        return operation.setEvent(parseEvent(fields));
      }
      default -> throw fields.newChoiceError("type", "put, delete, add or event");
    }
    return operation.setName(fields.getIdentifier("name"));
  }

  /** Refuses an {@code id}, with which a caller would expect the deduplication of other events. */
  private static EventOperation.Builder parseEvent(JsonFields fields) {
    fields.allowOnly("type", "meter", "quantity", "timestamp", "properties");
    return EventOperation.newBuilder()
        .setMeter(fields.getIdentifier("meter"))
        .setQuantity(fields.getDecimal("quantity"))
        .setTimestampMillis(fields.getTimeMillis("timestamp"))
        .setPropertiesJson(fields.has("properties") ? fields.getJson("properties") : "");
  }

  private static Addition.Builder parseAddition(JsonFields fields) {
    Addition.Builder addition = Addition.newBuilder().setAmount(fields.getDecimal("amount"));
    if (fields.has("min")) {
      addition.setMin(fields.getDecimal("min"));
    }
    if (fields.has("max")) {
      addition.setMax(fields.getDecimal("max"));
    }
    return addition;
  }
}
