package io.orgledger.server.endpoint;

import io.orgledger.internal.execution.PendingWork;
import io.orgledger.internal.proto.PendingWorkPage;
import io.orgledger.internal.proto.PendingWorkRequest;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.value.WorkStatuses;
import io.orgledger.server.endpoint.Paging.PageQuery;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.Problem;
import java.util.List;
import java.util.function.Function;

/** Lists an embedding application's timers as jobs, and its outbox entries as deliveries. */
final class ApplicationWorkEndpoints {
  private record WorkItem(PendingWorkPage.Item item, WorkStatus status) {}

  private ApplicationWorkEndpoints() {}

  static void addRoutes(HttpRouter router, OwnerCalls owner, FleetEndpoints fleet) {
    for (String name : List.of("jobs", "deliveries")) {
      Function<PageRequest, PageQuery<?, ?, ?>> queries = request -> createQuery(name, request);
      String path = "/v1/orgs/{org}/" + name;
      fleet.addListing(router, name, queries);
      router
          .addRoute(
              "GET",
              path,
              exchange -> queries.apply(Paging.getRequest(exchange)).sendPage(owner, exchange))
          .allowParameters("limit", "cursor", "status");
      router.addRoute(
          "POST",
          path + "/{id}/retry",
          exchange -> {
            throw new Problem(
                403,
                "forbidden",
                "this server is read-only; retry with a command of the application");
          });
    }
  }

  private static PageQuery<?, ?, ?> createQuery(String name, PageRequest request) {
    PendingWorkRequest.Builder input =
        PendingWorkRequest.newBuilder()
            .setOutbox(name.equals("deliveries"))
            .setLimit(request.getLimit());
    if (!request.getCursor().isEmpty()) {
      input.setAfterId(request.getCursor());
    }
    return new PageQuery<>(
        name,
        PendingWork.QUERY,
        input.build(),
        page -> selectItems(page, request),
        PendingWorkPage::getNextAfterId,
        ApplicationWorkEndpoints::putItem);
  }

  private static List<WorkItem> selectItems(PendingWorkPage page, PageRequest request) {
    return page.getItemsList().stream()
        .map(item -> new WorkItem(item, getStatus(page, item)))
        .filter(work -> WorkStatuses.isRequested(request, work.status()))
        .toList();
  }

  private static WorkStatus getStatus(PendingWorkPage page, PendingWorkPage.Item item) {
    return item.hasNextAttemptMillis()
        ? WorkStatuses.getPendingStatus(
            page.getPaused(), page::getTimeMillis, item.getNextAttemptMillis(), item.getLastError())
        : WorkStatus.WORK_STATUS_PARKED;
  }

  private static void putItem(JsonWriter json, WorkItem work) {
    PendingWorkPage.Item item = work.item();
    json.putText("id", item.getId())
        .putText("name", item.getName())
        .putText("status", WorkStatuses.formatStatus(work.status()))
        .putNumber("attempt_count", item.getAttemptCount())
        .putTime(
            "next_attempt_at", item.hasNextAttemptMillis() ? item.getNextAttemptMillis() : null)
        .putText("last_error", item.getLastError().isEmpty() ? null : item.getLastError());
  }
}
