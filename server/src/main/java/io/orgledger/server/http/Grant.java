package io.orgledger.server.http;

import java.util.Set;

/**
 * What a token permits: {@code scopes}, for the organizations that start with {@code orgPrefix}.
 */
record Grant(Set<Access> scopes, String orgPrefix) {
  static final Grant METRICS = new Grant(Set.of(Access.METRICS), "");
  static final Grant API = new Grant(Set.of(Access.READ, Access.WRITE), "");
  static final Grant ADMIN = new Grant(Set.of(Access.ADMIN), "");

  boolean includesScope(Access access) {
    return scopes.contains(access)
        || scopes.contains(Access.ADMIN)
        || (access == Access.INGEST && scopes.contains(Access.WRITE))
        || (access == Access.METRICS && scopes.contains(Access.READ));
  }
}
