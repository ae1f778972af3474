package io.orgledger.server.endpoint;

import io.orgledger.json.InvoiceJson;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.InvoiceRecreation;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.endpoint.Paging.Listing;
import io.orgledger.server.http.Access;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Creating, reading, closing and collecting invoices. */
record InvoiceEndpoints(OwnerCalls owner) {
  static final String CONFIRMATION_PARAMETER = "confirm_not_charged";

  private static final String INVOICES = "/v1/orgs/{org}/invoices";
  private static final String INVOICE = INVOICES + "/{id}";

  void addRoutes(HttpRouter router) {
    router.addRoute("POST", INVOICES, this::createInvoice).allowBody();
    router.addRoute("POST", INVOICES + "/preview", Access.READ, this::previewInvoice).allowBody();
    router
        .addRoute("GET", INVOICES, this::listInvoices)
        .allowParameters("limit", "cursor", PastReads.TIME_PARAMETER, PastReads.VERSION_PARAMETER);
    router
        .addRoute(
            "GET",
            INVOICE,
            exchange -> owner.queryById(exchange, Invoices.GET, InvoiceJson::putInvoice))
        .allowParameters(PastReads.TIME_PARAMETER, PastReads.VERSION_PARAMETER);
    router.addRoute(
        "POST",
        INVOICE + "/pay",
        exchange -> owner.writeById(exchange, Invoices.PAY, InvoiceJson::putInvoice));
    router
        .addRoute("POST", INVOICE + "/void", this::voidInvoice)
        .allowBody()
        .allowParameters(CONFIRMATION_PARAMETER);
    router
        .addRoute("POST", INVOICE + "/collect", this::collectInvoice)
        .allowParameters(CONFIRMATION_PARAMETER);
    router.addRoute("POST", INVOICE + "/settle", this::settleInvoice).allowBody();
  }

  /** Returns whether the caller states that an unanswered collection has no charge. */
  static boolean isConfirmed(Exchange exchange) {
    String value = exchange.getQueryParameter(CONFIRMATION_PARAMETER);
    if (value != null && !value.equals("true") && !value.equals("false")) {
      throw new InvalidInputException(CONFIRMATION_PARAMETER, "be true or false", value);
    }
    return "true".equals(value);
  }

  private void createInvoice(Exchange exchange) {
    parseRequest(
        exchange,
        input -> {
          if (input.hasNumber() || input.hasPeriodId()) {
            owner.runCommand(exchange, Invoices.RECREATE, input, 201, InvoiceJson::putInvoice);
          } else {
            owner.runCommand(
                exchange, Invoices.CREATE, input.getRequest(), 201, InvoiceJson::putInvoice);
          }
        });
  }

  private void previewInvoice(Exchange exchange) {
    parseRequest(
        exchange,
        input -> owner.runQuery(exchange, Invoices.PREVIEW, input, InvoiceJson::putInvoice));
  }

  /** Passes the body to {@code onValid}, unless its id would be a new dot segment. */
  private void parseRequest(Exchange exchange, Consumer<InvoiceRecreation> onValid) {
    InvoiceRecreation input =
        InvoiceJson.parseRecreation(JsonFields.parseObject(exchange.takeBody()));
    owner
        .getDotSegments()
        .checkNames(
            exchange,
            "invoice",
            Invoices.GET,
            Stream.of(input.getRequest().getId()),
            () -> onValid.accept(input));
  }

  private void listInvoices(Exchange exchange) {
    new Listing<>("invoices", Invoices.LIST, Page::getInvoicesList, InvoiceJson::putInvoice)
        .sendPage(owner, exchange);
  }

  private void voidInvoice(Exchange exchange) {
    boolean writesOff = false;
    if (exchange.hasArguments()) {
      JsonFields body = JsonFields.parseObject(exchange.takeBody()).allowOnly("write_off");
      writesOff = body.has("write_off") && body.getBoolean("write_off");
    }
    owner.writeById(
        exchange,
        isConfirmed(exchange)
            ? (writesOff ? Invoices.WRITE_OFF_CONFIRMED : Invoices.VOID_CONFIRMED)
            : (writesOff ? Invoices.WRITE_OFF : Invoices.VOID),
        InvoiceJson::putInvoice);
  }

  private void collectInvoice(Exchange exchange) {
    // After "declined" the invoice is open again, and a retry would start a second collection.
    OwnerCalls.requireIdempotencyKey(exchange);
    owner.writeById(
        exchange,
        isConfirmed(exchange) ? Invoices.COLLECT_CONFIRMED : Invoices.COLLECT,
        InvoiceJson::putInvoice);
  }

  private void settleInvoice(Exchange exchange) {
    // A late retry could otherwise settle a later collection.
    OwnerCalls.requireIdempotencyKey(exchange);
    JsonFields body = JsonFields.parseObject(exchange.takeBody()).allowOnly("status");
    Settlement settlement =
        Settlement.newBuilder()
            .setInvoiceId(exchange.getPathParameter("id"))
            .setResult(InvoiceJson.parseCollectionResult(body))
            .build();
    owner.runCommand(exchange, Invoices.SETTLE, settlement, 200, InvoiceJson::putInvoice);
  }
}
