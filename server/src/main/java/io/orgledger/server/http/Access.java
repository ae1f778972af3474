package io.orgledger.server.http;

/** The scope that a route needs. {@link Grant} says which scopes include others. */
public enum Access {
  PUBLIC,
  METRICS,
  INGEST,
  READ,
  WRITE,
  ADMIN
}
