package io.orgledger.emulator.server;

import io.netty.buffer.ByteBuf;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.emulator.admin.Zone;
import io.orgledger.emulator.server.Authenticator.SignatureChain;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Authenticates, counts and validates a request, applies faults, and starts its operation. */
record RequestRouter(
    String bucket,
    @Nullable Zone zone,
    SessionIssuer sessions,
    ReadOperations reads,
    WriteOperations writes,
    RuntimeSettings settings,
    FaultInjector faults,
    RequestCounters counters,
    AdminApi adminApi) {
  private static final int MAX_NAME_BYTES = 1024;
  // Some SDKs add the name of the operation to the query.
  private static final Set<String> OBJECT_PARAMETERS = Set.of("x-id");

  void routeRequest(Exchange exchange, Authenticator authenticator) throws IOException {
    S3Request request = S3Request.parse(exchange.getRequest());
    SignatureChain signatures = authenticator.verifyRequest(request);
    if (request.bucket().equals(AdminApi.BUCKET)) {
      ByteBuf payload = PayloadDecoder.decodePayload(request, signatures);
      exchange.sendResponse(adminApi.handleRequest(request, payload));
      return;
    }
    RequestType type = classifyRequest(request);
    String name = type == RequestType.LIST ? request.getParameter("prefix", "") : request.name();
    boolean isBatchDelete = type == RequestType.DELETE && name.isEmpty();
    counters.recordRequest(type, name, request.http().content().readableBytes());
    if (!request.bucket().equals(bucket)) {
      throw new S3Exception(
          S3Error.NO_SUCH_BUCKET, "Bucket " + request.bucket() + " does not exist; use " + bucket);
    }
    if (name.length() > MAX_NAME_BYTES) {
      throw new S3Exception(
          S3Error.KEY_TOO_LONG,
          "The key has " + name.length() + " bytes; the limit is " + MAX_NAME_BYTES);
    }
    if (zone != null && !zone.containsClient(request.client())) {
      exchange.delayStart(Zone.CROSS_ZONE_LATENCY.toNanos());
    }
    ByteBuf payload = PayloadDecoder.decodePayload(request, signatures);
    if (isBatchDelete) {
      DeleteList deleteList = DeleteList.parse(request, payload);
      checkRate(type, deleteList.targets().size());
      faults.runOperation(
          exchange,
          request.client(),
          type,
          deleteList.getNames(),
          () -> writes.deleteObjects(exchange, request, deleteList));
    } else {
      checkRate(type, 1);
      faults.runOperation(
          exchange,
          request.client(),
          type,
          List.of(name),
          () -> startOperation(exchange, request, type, payload));
    }
  }

  private void checkRate(RequestType type, int objectCount) {
    if (!settings.limiter.tryAdmit(type, objectCount, System.nanoTime())) {
      throw new S3Exception(S3Error.SLOW_DOWN, "The request rate exceeds the limit");
    }
  }

  private void startPut(Exchange exchange, S3Request request, ByteBuf payload) throws IOException {
    long delayNanos =
        settings.limiter.samplePutDelayNanos(
            payload.readableBytes(), System.nanoTime(), ThreadLocalRandom.current());
    Exchange.Step put = () -> writes.putObject(exchange, request, payload);
    if (delayNanos == 0) {
      put.run();
    } else {
      exchange.restartAfter(TimeUnit.NANOSECONDS.toMillis(delayNanos), put);
    }
  }

  private void startOperation(
      Exchange exchange, S3Request request, RequestType type, ByteBuf payload) throws IOException {
    if (request.isCreateSession()) {
      reads.setLatency(exchange, 0);
      exchange.sendResponse(sessions.createSession(request));
      return;
    }
    if (type != RequestType.LIST && request.name().isEmpty()) {
      // HeadBucket, or CreateBucket for the bucket that exists.
      exchange.sendResponse(Responses.createEmptyResponse(200));
      return;
    }
    switch (type) {
      case PUT -> startPut(exchange, request, payload);
      case DELETE -> writes.deleteObject(exchange, request);
      case GET, HEAD -> reads.getObject(exchange, request, type == RequestType.HEAD);
      case LIST -> reads.listObjects(exchange, request);
    }
  }

  private static RequestType classifyRequest(S3Request request) {
    String method = request.http().method().name();
    boolean isForBucket = request.name().isEmpty();
    if (isForBucket && method.equals("GET") && request.getParameter("list-type", "").equals("2")) {
      return RequestType.LIST;
    }
    if (request.isForDirectoryBucket() && request.isCreateSession()) {
      return RequestType.GET;
    }
    if (isForBucket && method.equals("POST") && request.parameters().containsKey("delete")) {
      return RequestType.DELETE;
    }
    if (OBJECT_PARAMETERS.containsAll(request.parameters().keySet())) {
      if (method.equals("PUT") && request.getHeader("x-amz-copy-source") == null) {
        return RequestType.PUT;
      } else if (method.equals("HEAD")) {
        return RequestType.HEAD;
      } else if (method.equals("GET") && !isForBucket) {
        return RequestType.GET;
      } else if (method.equals("DELETE") && !isForBucket) {
        return RequestType.DELETE;
      }
    }
    throw new S3Exception(
        S3Error.NOT_IMPLEMENTED,
        "The emulator does not implement this operation: " + method + " " + request.http().uri());
  }
}
