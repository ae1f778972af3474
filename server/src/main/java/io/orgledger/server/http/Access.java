package io.orgledger.server.http;

/** The credential that a route needs. */
public enum Access {
  PUBLIC,
  METRICS_TOKEN,
  API_TOKEN,
  ADMIN_TOKEN
}
