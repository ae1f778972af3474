package io.orgledger.testkit.simulation;

/** What goes wrong with one store request. */
public enum StoreFault {
  NONE,
  /** A 409 or 500; nothing is applied. */
  FAIL,
  /** The store's 503 SlowDown; nothing is applied. */
  THROTTLE,
  /** A proxy's 503, and the request is applied some time after that. */
  PROXY_ERROR,
  /** The request is lost, and the client times out. */
  TIME_OUT,
  /** The request is applied, and the client sees a connection reset. */
  DROP_RESPONSE,
  /** The request is applied twice, and the client gets the second response. */
  DUPLICATE,
  /** The client sees a failure, and the request is applied some time after that. */
  LAND_LATE,
  /** The request or its response takes much longer than usual. */
  DELAY,
  /** A 403, which no retry changes. */
  FORBID,
  /** A 413, which no retry changes. */
  REFUSE_SIZE
}
