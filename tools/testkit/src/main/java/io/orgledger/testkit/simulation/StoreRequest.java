package io.orgledger.testkit.simulation;

import com.google.protobuf.ByteString;

/**
 * One request to the simulated store. {@code name} is the prefix of a LIST and the first name of a
 * DELETE; {@code body} is empty unless it is a PUT.
 */
public record StoreRequest(String clientAddress, Method method, String name, ByteString body) {
  /** The kinds of request that a store bills. */
  public enum Method {
    GET,
    PUT,
    LIST,
    DELETE
  }

  public boolean isPut(String namePrefix) {
    return method == Method.PUT && name.startsWith(namePrefix);
  }

  public boolean isGet(String namePrefix) {
    return method == Method.GET && name.startsWith(namePrefix);
  }

  /** Returns whether the response overtakes the client's queued tasks, as in production. */
  boolean overtakesQueuedTasks() {
    var request =
        io.orgledger.internal.store.StoreRequest.of(
            io.orgledger.internal.store.StoreRequest.Method.valueOf(method.name()), name);
    return request.hasUrgentCallback() || request.isFailoverStep();
  }

  @Override
  public String toString() {
    return clientAddress + " " + method + " " + name;
  }
}
