package io.orgledger.server.http;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * One operation and the input that it accepts. Other input is refused before the handler runs,
 * because a client that sends {@code dry_run} or {@code from} relies on its effect.
 */
public final class Route {
  /** Every route accepts it, since clients append it to all of their requests. */
  static final String TIMEOUT_PARAMETER = "timeout_ms";

  final Access access;

  final LatencyHistogram latency = new LatencyHistogram();

  private final Set<String> parameterNames = new TreeSet<>(Set.of(TIMEOUT_PARAMETER));
  private boolean bodyAllowed;
  private boolean isProbe;
  private boolean isQueued;
  private boolean isBatch;
  private boolean orgsInBody;

  Route(Access access) {
    this.access = access;
  }

  /** Accepts the query parameters {@code names}. */
  public Route allowParameters(String... names) {
    parameterNames.addAll(List.of(names));
    return this;
  }

  /** Accepts a request body, which the handler must validate. */
  public Route allowBody() {
    bodyAllowed = true;
    return this;
  }

  /** Keeps the status 503 of this route, which is an answer and no failure, out of the metrics. */
  public void markAsProbe() {
    isProbe = true;
  }

  /** Declares that a large body has many small writes, which queue limits admit one by one. */
  public Route markAsBatch() {
    isBatch = true;
    return this;
  }

  /**
   * Admits tokens with an organization prefix although the path names no organization. The handler
   * must call {@link Exchange#findOrgRefusal} for each one.
   */
  public Route markOrgsInBody() {
    orgsInBody = true;
    return this;
  }

  void markAsQueued() {
    isQueued = true;
  }

  boolean isQueued() {
    return isQueued;
  }

  boolean hasOrgsInBody() {
    return orgsInBody;
  }

  boolean isBatch() {
    return isBatch;
  }

  boolean isProbe() {
    return isProbe;
  }

  public Set<String> getParameterNames() {
    return Collections.unmodifiableSet(parameterNames);
  }

  public boolean isBodyAllowed() {
    return bodyAllowed;
  }
}
