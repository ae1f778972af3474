package io.orgledger.emulator.admin;

/** The class of an S3 request. One DeleteObjects request is one {@code DELETE}. */
public enum RequestType {
  PUT,
  GET,
  HEAD,
  LIST,
  DELETE
}
