package io.orgledger.server.endpoint;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Replica;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.proto.Transfer;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.Problem;
import io.orgledger.server.json.TransferJson;

/** Transfers between the entries of two organizations. */
record TransferEndpoints(Replica replica, OwnerCalls owner) {
  void addRoutes(HttpRouter router) {
    router.addRoute("POST", "/v1/transfers", this::createTransfer).allowBody().markOrgsInBody();
    router.addRoute("GET", "/v1/orgs/{org}/transfers/{id}", this::getTransfer);
  }

  private void createTransfer(Exchange exchange) {
    OwnerCalls.requireIdempotencyKey(exchange);
    TransferJson.ParsedTransfer transfer =
        TransferJson.parseTransfer(JsonFields.parseObject(exchange.takeBody()));
    checkOrg(exchange, "from.org", transfer.fromOrg());
    checkOrg(exchange, "to.org", transfer.request().getToOrg());
    Write<Transfer> write =
        OwnerCalls.createWrite(exchange, transfer.fromOrg(), Transfers.CREATE, transfer.request());
    OwnerCalls.sendWriteResult(
        exchange,
        write.key(),
        replica
            .submit(write, exchange.getTimeout())
            .thenApply(TransferEndpoints::explainUnsupported),
        202,
        TransferJson::putTransfer);
  }

  private static WriteResult<Transfer> explainUnsupported(WriteResult<Transfer> result) {
    return result.errorCode().equals(ErrorCodes.UNSUPPORTED_COMMAND)
        ? new WriteResult<>(
            result.status(),
            result.round(),
            result.version(),
            null,
            result.errorCode(),
            "transfers are off on the sender's holder; start every replica with --transfers",
            result.replayed())
        : result;
  }

  private static void checkOrg(Exchange exchange, String field, String org) {
    String refusal = exchange.findOrgRefusal(org);
    if (refusal != null) {
      throw new Problem(403, "forbidden", refusal);
    }
    if (DotSegments.isDotSegment(org)) {
      throw new InvalidInputException(field, "not be . or ..", org);
    }
  }

  private void getTransfer(Exchange exchange) {
    String id = exchange.getPathParameter("id");
    if (!id.matches("[0-9]{1,18}")) {
      throw new InvalidInputException("id", "be the number of a transfer", id);
    }
    owner.runQuery(exchange, Transfers.GET, Long.parseLong(id), TransferJson::putTransfer);
  }
}
