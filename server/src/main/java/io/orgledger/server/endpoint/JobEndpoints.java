package io.orgledger.server.endpoint;

import io.orgledger.json.JobJson;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Delivery;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.webhook.Deliveries;
import io.orgledger.server.endpoint.Paging.Listing;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import java.util.stream.Stream;

/** The jobs and webhook deliveries of one organization. */
record JobEndpoints(OwnerCalls owner) {
  static final Listing<Job> JOB_LISTING =
      new Listing<>("jobs", Jobs.LIST, Page::getJobsList, JobJson::putJob);
  static final Listing<Delivery> DELIVERY_LISTING =
      new Listing<>("deliveries", Deliveries.LIST, Page::getDeliveriesList, JobJson::putDelivery);

  private static final String JOBS = "/v1/orgs/{org}/jobs";
  private static final String JOB = JOBS + "/{id}";
  private static final String DELIVERIES = "/v1/orgs/{org}/deliveries";
  private static final String DELIVERY = DELIVERIES + "/{id}";

  void addRoutes(HttpRouter router) {
    router
        .addRoute("GET", JOBS, exchange -> JOB_LISTING.sendPage(owner, exchange))
        .allowParameters("limit", "cursor", "status");
    router.addRoute("PUT", JOB, this::putJob).allowBody();
    router.addRoute("GET", JOB, exchange -> owner.queryById(exchange, Jobs.GET, JobJson::putJob));
    router.addRoute(
        "DELETE", JOB, exchange -> owner.writeById(exchange, Jobs.CANCEL, JobJson::putJob));
    router
        .addRoute("POST", JOB + "/retry", this::retryJob)
        .allowParameters(InvoiceEndpoints.CONFIRMATION_PARAMETER);
    router
        .addRoute("GET", DELIVERIES, exchange -> DELIVERY_LISTING.sendPage(owner, exchange))
        .allowParameters("limit", "cursor", "status");
    router
        .addRoute("POST", DELIVERY + "/retry", this::retryDelivery)
        .allowParameters(InvoiceEndpoints.CONFIRMATION_PARAMETER);
    router.addRoute(
        "DELETE",
        DELIVERY,
        exchange -> owner.writeById(exchange, Deliveries.CANCEL, JobJson::putDelivery));
  }

  private void retryJob(Exchange exchange) {
    owner.writeById(
        exchange,
        InvoiceEndpoints.isConfirmed(exchange) ? Jobs.RETRY_CONFIRMED : Jobs.RETRY,
        JobJson::putJob);
  }

  private void retryDelivery(Exchange exchange) {
    owner.writeById(
        exchange,
        InvoiceEndpoints.isConfirmed(exchange) ? Deliveries.RETRY_CONFIRMED : Deliveries.RETRY,
        JobJson::putDelivery);
  }

  private void putJob(Exchange exchange) {
    JobDefinition definition =
        JobJson.parseDefinition(
            exchange.getPathParameter("id"), JsonFields.parseObject(exchange.takeBody()));
    owner
        .getDotSegments()
        .checkNames(
            exchange,
            "job",
            Jobs.GET,
            Stream.of(definition.getId()),
            () -> owner.runCommand(exchange, Jobs.PUT, definition, 200, JobJson::putJob));
  }
}
