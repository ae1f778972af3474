package io.orgledger.cli.warmup;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.server.http.EventLoops;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * The part of the S3 API that the temporary replicas use, in memory. Unlike the emulator, it needs
 * no disk and runs on the same HTTP server as the ledger, so it adds almost nothing to compile.
 */
final class LoopbackStore {
  private static final String BUCKET = "warm-up";
  private static final String OBJECT_PATH_PREFIX = "/" + BUCKET + "/";

  private final NavigableMap<String, StoredObject> objects = new TreeMap<>();
  private final AtomicInteger runReadCount = new AtomicInteger();
  private long putCount;

  private record StoredObject(Buffer body, String etag) {}

  /** Returns the number of GETs that found a run of a log. */
  int getRunReadCount() {
    return runReadCount.get();
  }

  /** Starts a server that ends with {@code vertx}. */
  StoreLocation start(Vertx vertx) {
    HttpServer server =
        vertx
            .createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
            .requestHandler(request -> request.bodyHandler(body -> handleRequest(request, body)));
    EventLoops.waitFor(server.listen(0, WarmUp.HOST));
    return StoreLocation.newBuilder()
        .addUrl("s3://" + BUCKET)
        .addEndpoint("http://" + WarmUp.HOST + ":" + server.actualPort())
        .setRegion("us-east-1")
        .setCredentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(BUCKET, BUCKET)))
        .build();
  }

  private void handleRequest(HttpServerRequest request, Buffer body) {
    if (request.method() == HttpMethod.POST) {
      // The objects are small, and the store is discarded within seconds.
      request.response().end("<DeleteResult/>");
    } else if (request.query() != null) {
      listObjects(request);
    } else if (request.method() == HttpMethod.PUT) {
      putObject(request, body);
    } else {
      getObject(request);
    }
  }

  private void putObject(HttpServerRequest request, Buffer body) {
    StoredObject current = objects.get(request.path());
    String expectedEtag = request.getHeader(HttpHeaders.IF_MATCH);
    boolean isAccepted =
        expectedEtag != null
            ? current != null && current.etag().equals(expectedEtag)
            : current == null || request.getHeader(HttpHeaders.IF_NONE_MATCH) == null;
    if (isAccepted) {
      String etag = Long.toString(++putCount);
      objects.put(request.path(), new StoredObject(body, etag));
      request.response().putHeader(HttpHeaders.ETAG, etag).end();
    } else {
      request.response().setStatusCode(412).end();
    }
  }

  private void getObject(HttpServerRequest request) {
    StoredObject object = objects.get(request.path());
    if (object == null) {
      request.response().setStatusCode(404).end("<Error><Code>NoSuchKey</Code></Error>");
      return;
    }
    if (ObjectNames.parseRunId(request.path().substring(OBJECT_PATH_PREFIX.length())).isPresent()) {
      runReadCount.incrementAndGet();
    }
    Buffer body = object.body();
    String range = request.getHeader("Range");
    if (range != null) {
      String[] offsets = range.split("[=-]", -1);
      int endOffset = Math.min(Integer.parseInt(offsets[2]) + 1, body.length());
      body = body.getBuffer(Integer.parseInt(offsets[1]), endOffset);
      request.response().setStatusCode(206);
    }
    request.response().putHeader(HttpHeaders.ETAG, object.etag()).end(body);
  }

  private void listObjects(HttpServerRequest request) {
    String prefix = OBJECT_PATH_PREFIX + requireNonNull(request.getParam("prefix"));
    StringBuilder xml = new StringBuilder("<ListBucketResult><IsTruncated>false</IsTruncated>");
    for (String path : objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet()) {
      xml.append("<Key>").append(path.substring(OBJECT_PATH_PREFIX.length())).append("</Key>");
    }
    request.response().end(xml.append("</ListBucketResult>").toString());
  }
}
