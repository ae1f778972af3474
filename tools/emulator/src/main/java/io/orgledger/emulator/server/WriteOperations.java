package io.orgledger.emulator.server;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.orgledger.emulator.storage.BodyDigest;
import io.orgledger.emulator.storage.Entry;
import io.orgledger.emulator.storage.Mutation;
import io.orgledger.emulator.storage.Mutation.Outcome;
import io.orgledger.emulator.storage.Storage;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** PutObject, DeleteObject and DeleteObjects. */
record WriteOperations(Storage storage, RuntimeSettings settings, Executor workerExecutor) {
  private static final long MIN_COMMIT_LEAD_NANOS = 1_000_000;
  private static final int COMMIT_LEAD_NANOS_PER_BYTE = 3;

  /** MD5 takes about 2 ms for this much, which the event loop's other requests would wait for. */
  private static final int MAX_INLINE_DIGEST_BYTES = 1 << 20;

  void putObject(Exchange exchange, S3Request request, ByteBuf payload) {
    String ifNoneMatch = request.getHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (ifNoneMatch != null && !ifNoneMatch.equals("*")) {
      throw new S3Exception(
          S3Error.NOT_IMPLEMENTED, "If-None-Match on a PUT must be *, got " + ifNoneMatch);
    }
    if (payload.readableBytes() <= MAX_INLINE_DIGEST_BYTES) {
      submitPut(exchange, request, payload, BodyDigest.compute(payload));
    } else {
      exchange.computeOn(
          workerExecutor,
          () -> BodyDigest.compute(payload),
          digest -> submitPut(exchange, request, payload, digest));
    }
  }

  private void submitPut(Exchange exchange, S3Request request, ByteBuf payload, BodyDigest digest) {
    if (request.isForDirectoryBucket()) {
      if (request.getHeader(HttpHeaderNames.CONTENT_MD5) != null) {
        throw new S3Exception(
            S3Error.NOT_IMPLEMENTED, "A directory bucket does not support Content-MD5 on a PUT");
      }
      // The ETag of a directory bucket is random.
      ThreadLocalRandom random = ThreadLocalRandom.current();
      digest = new BodyDigest(random.nextLong(), random.nextLong(), digest.checksum());
    }
    Mutation.Put put =
        new Mutation.Put(
            request.name(),
            request.client(),
            payload.retain(),
            digest,
            filterIfMatch(request.getHeader(HttpHeaderNames.IF_MATCH)),
            request.getHeader(HttpHeaderNames.IF_NONE_MATCH) != null
                && !settings.behavior.ignoreIfNoneMatch(),
            createCallback(exchange, 200));
    scheduleCommit(exchange, payload.readableBytes(), () -> storage.submit(put));
  }

  void deleteObject(Exchange exchange, S3Request request) {
    Mutation.Delete delete =
        new Mutation.Delete(
            request.name(),
            request.client(),
            filterIfMatch(request.getHeader(HttpHeaderNames.IF_MATCH)),
            createCallback(exchange, 204));
    scheduleCommit(exchange, 0, () -> storage.submit(delete));
  }

  void deleteObjects(Exchange exchange, S3Request request, DeleteList deleteList) {
    scheduleCommit(exchange, 0, () -> submitDeletes(exchange, request.client(), deleteList));
  }

  private void submitDeletes(Exchange exchange, String client, DeleteList deleteList) {
    List<DeleteList.Target> targets = deleteList.targets();
    StringBuilder xml = new StringBuilder("<DeleteResult" + Responses.XML_NAMESPACE + ">");
    AtomicInteger remainingCount = new AtomicInteger(targets.size());
    for (DeleteList.Target target : targets) {
      // All callbacks run on the commit thread, so they can share the builder.
      Mutation.Callback callback =
          (outcome, entry) -> {
            appendDeleteResult(xml, target.name(), outcome, deleteList.quiet());
            if (remainingCount.decrementAndGet() == 0) {
              xml.append("</DeleteResult>");
              exchange.submitStep(
                  () -> exchange.sendResponse(Responses.createXmlResponse(200, xml)));
            }
          };
      storage.submit(
          new Mutation.Delete(target.name(), client, filterIfMatch(target.etag()), callback));
    }
  }

  private static void appendDeleteResult(
      StringBuilder xml, String name, Outcome outcome, boolean quiet) {
    if (outcome != Outcome.ACCEPTED) {
      Responses.appendElement(xml.append("<Error>"), "Key", name);
      Responses.appendError(xml, toException(outcome));
      xml.append("</Error>");
    } else if (!quiet) {
      Responses.appendElement(xml.append("<Deleted>"), "Key", name);
      xml.append("</Deleted>");
    }
  }

  /**
   * Starts the commit as late as still lets it end within the simulated latency. A write may have
   * to wait for the running group commit before its own, so the lead is a multiple of their mean.
   */
  private void scheduleCommit(Exchange exchange, int sizeBytes, Exchange.Step commit) {
    exchange.setLatencyNanos(
        settings.latencyModel.sampleWriteNanos(ThreadLocalRandom.current(), sizeBytes));
    long leadNanos =
        MIN_COMMIT_LEAD_NANOS
            + 3 * storage.getMeanCommitNanos()
            + (long) COMMIT_LEAD_NANOS_PER_BYTE * sizeBytes;
    exchange.runBeforeDeadline(leadNanos, commit);
  }

  private @Nullable String filterIfMatch(@Nullable String etag) {
    return settings.behavior.ignoreIfMatch() ? null : etag;
  }

  private static Mutation.Callback createCallback(Exchange exchange, int status) {
    return (outcome, entry) ->
        exchange.submitStep(() -> exchange.sendResponse(createResponse(status, outcome, entry)));
  }

  private static FullHttpResponse createResponse(
      int status, Outcome outcome, @Nullable Entry entry) {
    if (outcome != Outcome.ACCEPTED) {
      throw toException(outcome);
    }
    FullHttpResponse response = Responses.createEmptyResponse(status);
    if (entry != null && !entry.isDelete()) {
      response.headers().set(HttpHeaderNames.ETAG, entry.getEtag());
    }
    return response;
  }

  private static S3Exception toException(Outcome outcome) {
    return switch (outcome) {
      case PRECONDITION_FAILED ->
          new S3Exception(S3Error.PRECONDITION_FAILED, "If-Match or If-None-Match does not hold");
      case NOT_FOUND -> new S3Exception(S3Error.NO_SUCH_KEY, "If-Match names an absent object");
      case CONFLICT -> new S3Exception(S3Error.CONFLICT, "A concurrent request changed the object");
      case DISK_FULL -> new S3Exception(S3Error.DISK_FULL, "The emulator's disk is almost full");
      case FAILED -> new S3Exception(S3Error.INTERNAL_ERROR, "Disk error; see the emulator's log");
      case ACCEPTED -> throw new IllegalArgumentException("outcome ACCEPTED is not an error");
    };
  }
}
