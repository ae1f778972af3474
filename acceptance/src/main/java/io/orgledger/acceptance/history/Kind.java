package io.orgledger.acceptance.history;

/** The type of a recorded call. In a path, {@code {target}} stands for the request's target. */
public enum Kind {
  EVENT("POST", "/v1/events"),
  CREATE_INVOICE("POST", "/v1/orgs/{org}/invoices"),
  PAY("POST", "/v1/orgs/{org}/invoices/{target}/pay"),
  VOID("POST", "/v1/orgs/{org}/invoices/{target}/void"),
  COLLECT("POST", "/v1/orgs/{org}/invoices/{target}/collect"),
  SETTLE("POST", "/v1/orgs/{org}/invoices/{target}/settle"),
  TRANSACTION("POST", "/v1/orgs/{org}/transactions"),
  PUT_JOB("PUT", "/v1/orgs/{org}/jobs/{target}"),
  CANCEL_JOB("DELETE", "/v1/orgs/{org}/jobs/{target}"),
  PAUSE("POST", "/v1/orgs/{org}/pause"),
  RESUME("POST", "/v1/orgs/{org}/resume"),
  /** The target is a text that only the erased content has: its marker. */
  ERASE("DELETE", "/v1/orgs/{org}"),
  READ_ERASURE("GET", "/v1/orgs/{org}/erasure"),
  READ_USAGE("GET", "/v1/orgs/{org}/usage"),
  READ_INVOICE("GET", "/v1/orgs/{org}/invoices/{target}"),
  LIST_NEWEST_INVOICES("GET", "/v1/orgs/{org}/invoices?limit=3"),
  LIST_INVOICES("GET", "/v1/orgs/{org}/invoices?limit=100"),
  LIST_ENTRIES("GET", "/v1/orgs/{org}/entries"),
  /** The target of this and the next two is a version. */
  PAST_USAGE("GET", "/v1/orgs/{org}/usage?as_of_version={target}"),
  PAST_ENTRIES("GET", "/v1/orgs/{org}/entries?as_of_version={target}"),
  PAST_INVOICES("GET", "/v1/orgs/{org}/invoices?limit=3&as_of_version={target}"),
  LIST_EVENTS("GET", "/v1/orgs/{org}/events"),
  LIST_JOBS("GET", "/v1/orgs/{org}/jobs?limit=1000"),
  LIST_DELIVERIES("GET", "/v1/orgs/{org}/deliveries"),
  /** After the load, the target lists the replicas that were still joining, with commas. */
  READ_OWNER("GET", "/v1/orgs/{org}/owner"),
  LIST_ORGS("GET", "/v1/orgs?limit=16"),
  /** Above 1,000, a page needs several pages of the store's listing. */
  SCAN_ORGS("GET", "/v1/orgs?scan_limit=1100"),
  /** The parameter is unknown, so this and the next two must be refused. */
  DRY_RUN_TRANSACTION("POST", "/v1/orgs/{org}/transactions?dry_run=true"),
  DRY_RUN_ERASE("DELETE", "/v1/orgs/{org}?dry_run=true"),
  READ_USAGE_SINCE("GET", "/v1/orgs/{org}/usage?since=2027-01-01T00:00:00Z"),
  READ_READINESS("GET", "/readyz"),
  READ_MEMBERS("GET", "/v1/members"),
  /** {@code orgledger get}. The status is 200 for exit code 0. */
  STORE_USAGE,
  /** {@code orgledger get --entries}. */
  STORE_ENTRIES,
  /** One organization of {@code orgledger export}, which has a version and no round. */
  EXPORT,
  /** One organization of a {@link #LIST_ORGS} or {@link #SCAN_ORGS} listing. */
  LISTED_ORG,
  /** {@code orgledger restore}. The target is a version. */
  RESTORE,
  /**
   * {@code orgledger promote}, with the target {@code planned} or {@code primary-loss}. The
   * response also has the {@code versions} of the promoted store, and {@code old_processes_exited}.
   */
  PROMOTE,
  /** {@code orgledger init}. The target is the store's endpoint. */
  INIT,
  /** A search of the bucket. The response lists the objects that have the target as a marker. */
  BUCKET_SCAN,
  /** The last {@link #BUCKET_SCAN} of a wait in which the organization got no request. */
  IDLE_BUCKET_SCAN,
  /** {@code orgledger fsck}. */
  FSCK,
  /** A request that the provider received. Its request id is the {@code webhook-id}. */
  WEBHOOK,
  /** A fault that the local mode injected. The target describes it. */
  FAULT,
  /** An exit that the local mode did not cause. The target names the process. */
  UNREQUESTED_EXIT;

  private final String method;
  private final String pathTemplate;

  Kind() {
    this("", "");
  }

  Kind(String method, String pathTemplate) {
    this.method = method;
    this.pathTemplate = pathTemplate;
  }

  public String getMethod() {
    return method;
  }

  public String getPathTemplate() {
    return pathTemplate;
  }

  public boolean isWrite() {
    return !method.isEmpty() && !method.equals("GET");
  }

  public boolean hasUnknownParameter() {
    return this == DRY_RUN_TRANSACTION || this == DRY_RUN_ERASE || this == READ_USAGE_SINCE;
  }

  public boolean isPastRead() {
    return this == PAST_USAGE || this == PAST_ENTRIES || this == PAST_INVOICES;
  }

  public boolean isStoreRead() {
    return this == STORE_USAGE || this == STORE_ENTRIES || this == EXPORT || this == LISTED_ORG;
  }
}
