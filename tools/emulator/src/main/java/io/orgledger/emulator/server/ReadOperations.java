package io.orgledger.emulator.server;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.orgledger.emulator.storage.Entry;
import io.orgledger.emulator.storage.Storage;
import java.io.IOException;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * GetObject, HeadObject and ListObjectsV2. A read takes effect when it arrives, so its result is as
 * stale as linearizability allows when the simulated latency ends.
 */
record ReadOperations(Storage storage, RuntimeSettings settings, Executor workerExecutor) {
  // A smaller read costs less than the two thread switches that would take it off the event loop.
  private static final int MAX_INLINE_READ_BYTES = 256 << 10;

  /** A full page takes milliseconds. On the event loop, listings would delay puts, unlike in S3. */
  void listObjects(Exchange exchange, S3Request request) {
    var listing = new ObjectListing(request, settings.behavior.listPageSize());
    exchange.computeOn(
        workerExecutor,
        () -> listing.createResponse(storage),
        response -> {
          setLatency(exchange, response.content().readableBytes());
          exchange.sendResponse(response);
        });
  }

  void getObject(Exchange exchange, S3Request request, boolean isHead) throws IOException {
    setLatency(exchange, 0);
    Entry entry = storage.getEntry(request.name());
    if (entry == null) {
      throw new S3Exception(S3Error.NO_SUCH_KEY, "The object does not exist");
    }
    if (!evaluateConditions(request.http().headers(), entry)) {
      exchange.sendResponse(addMetadata(Responses.createEmptyResponse(304), entry, null));
      return;
    }
    ByteRange range = ByteRange.parse(request.getHeader(HttpHeaderNames.RANGE), entry.sizeBytes());
    int offset = range == null ? 0 : range.offset();
    int length = range == null ? entry.sizeBytes() : range.length();
    if (isHead) {
      FullHttpResponse response = Responses.createEmptyResponse(range == null ? 200 : 206);
      response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, length);
      exchange.sendResponse(addMetadata(response, entry, range));
      return;
    }
    setLatency(exchange, length);
    if (length <= MAX_INLINE_READ_BYTES) {
      sendBody(exchange, request, entry, range, storage.readBody(entry, offset, length));
      return;
    }
    workerExecutor.execute(
        () -> {
          try {
            ByteBuf body = storage.readBody(entry, offset, length);
            exchange.submitStep(() -> sendBody(exchange, request, entry, range, body));
          } catch (IOException | OutOfMemoryError e) {
            exchange.submitStep(
                () -> {
                  throw new IOException("cannot read " + length + " bytes", e);
                });
          }
        });
  }

  private void sendBody(
      Exchange exchange,
      S3Request request,
      Entry entry,
      @Nullable ByteRange range,
      @Nullable ByteBuf body) {
    if (body == null) {
      // Compaction deleted the segment after the lookup.
      exchange.submitStep(() -> getObject(exchange, request, false));
    } else {
      FullHttpResponse response = Responses.createResponse(range == null ? 200 : 206, body);
      exchange.sendResponse(addMetadata(response, entry, range));
    }
  }

  void setLatency(Exchange exchange, int sizeBytes) {
    exchange.setLatencyNanos(
        settings.latencyModel.sampleReadNanos(ThreadLocalRandom.current(), sizeBytes));
  }

  /** Returns false for 304. An ETag condition takes precedence over its date counterpart. */
  private static boolean evaluateConditions(HttpHeaders headers, Entry entry) {
    long modifiedMillis = entry.timeMillis() / 1000 * 1000;
    String ifMatch = headers.get(HttpHeaderNames.IF_MATCH);
    if (ifMatch != null
        ? !matchesAnyEtag(entry, ifMatch)
        : modifiedMillis
            > headers.getTimeMillis(HttpHeaderNames.IF_UNMODIFIED_SINCE, Long.MAX_VALUE)) {
      throw new S3Exception(
          S3Error.PRECONDITION_FAILED, "If-Match or If-Unmodified-Since does not hold");
    }
    String ifNoneMatch = headers.get(HttpHeaderNames.IF_NONE_MATCH);
    return ifNoneMatch != null
        ? !matchesAnyEtag(entry, ifNoneMatch)
        : modifiedMillis > headers.getTimeMillis(HttpHeaderNames.IF_MODIFIED_SINCE, Long.MIN_VALUE);
  }

  private static boolean matchesAnyEtag(Entry entry, String etags) {
    for (String etag : etags.split(",")) {
      if (entry.matchesEtag(etag.strip())) {
        return true;
      }
    }
    return false;
  }

  private static FullHttpResponse addMetadata(
      FullHttpResponse response, Entry entry, @Nullable ByteRange range) {
    Date modified = Date.from(Instant.ofEpochMilli(entry.timeMillis()));
    HttpHeaders headers = response.headers();
    headers.set(HttpHeaderNames.ETAG, entry.getEtag());
    headers.set(HttpHeaderNames.LAST_MODIFIED, DateFormatter.format(modified));
    headers.set(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM);
    if (range != null) {
      headers.set(HttpHeaderNames.CONTENT_RANGE, range.formatContentRange(entry.sizeBytes()));
    }
    return response;
  }
}
