package io.orgledger.server.json;

import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.proto.Transfer;
import io.orgledger.ledger.proto.TransferRequest;
import io.orgledger.ledger.value.Identifiers;

/** Transfers between organizations. */
public final class TransferJson {
  private TransferJson() {}

  /** A request with the organization that sends it. */
  public record ParsedTransfer(String fromOrg, TransferRequest request) {}

  public static ParsedTransfer parseTransfer(JsonFields body) {
    body.allowOnly("from", "to", "amount");
    JsonFields from = body.getObject("from").allowOnly("org", "name", "min");
    JsonFields to = body.getObject("to").allowOnly("org", "name");
    String fromOrg = Identifiers.checkOrg("from.org", from.getText("org"));
    TransferRequest request =
        TransferRequest.newBuilder()
            .setFromName(from.getIdentifier("name"))
            .setMin(from.has("min") ? from.getDecimal("min") : "0")
            .setToOrg(Identifiers.checkOrg("to.org", to.getText("org")))
            .setToName(to.getIdentifier("name"))
            .setAmount(body.getDecimal("amount"))
            .build();
    return new ParsedTransfer(fromOrg, Transfers.checkRequest(fromOrg, request));
  }

  public static void putTransfer(JsonWriter json, Transfer transfer) {
    TransferRequest request = transfer.getRequest();
    json.putNumber("number", transfer.getNumber())
        .putText("status", formatStatus(transfer.getStatus()))
        .putText("amount", request.getAmount())
        .beginObject("from")
        .putText("name", request.getFromName())
        .endObject()
        .beginObject("to")
        .putText("org", request.getToOrg())
        .putText("name", request.getToName())
        .endObject();
    if (transfer.getStatus() == Transfer.Status.STATUS_REFUNDED) {
      json.putText("rejection_code", transfer.getRejectionCode());
    }
    if (!transfer.getLastError().isEmpty()) {
      json.putText("last_error", transfer.getLastError());
    }
  }

  private static String formatStatus(Transfer.Status status) {
    return switch (status) {
      case STATUS_PENDING, UNRECOGNIZED -> "pending";
      case STATUS_COMPLETED -> "completed";
      case STATUS_REFUNDED -> "refunded";
    };
  }
}
