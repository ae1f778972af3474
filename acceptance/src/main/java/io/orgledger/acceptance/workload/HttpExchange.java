package io.orgledger.acceptance.workload;

import io.orgledger.acceptance.history.Call;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Receives one response, and keeps each line's arrival time, also if the stream breaks off. */
final class HttpExchange implements Flow.Subscriber<String> {
  record Line(String text, long arrivalMicros) {}

  private final LongSupplier clockMicros;
  private final List<Line> lines = new CopyOnWriteArrayList<>();
  private volatile boolean replayed;
  private int status = Call.NO_RESPONSE;

  HttpExchange(LongSupplier clockMicros) {
    this.clockMicros = clockMicros;
  }

  void sendRequest(HttpClient client, HttpRequest request, long timeoutMillis) {
    var response =
        client.sendAsync(
            request,
            head -> {
              replayed = head.headers().allValues("Idempotent-Replayed").contains("true");
              return BodySubscribers.fromLineSubscriber(this);
            });
    try {
      status = response.get(timeoutMillis, TimeUnit.MILLISECONDS).statusCode();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ConnectException) {
        status = Call.NOT_SENT;
      }
    } catch (TimeoutException e) {
      response.cancel(true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + request.uri(), e);
    }
  }

  /** Returns the HTTP status only if the whole response arrived. */
  int getStatus() {
    return status;
  }

  boolean isReplayed() {
    return replayed;
  }

  List<Line> getLines() {
    return List.copyOf(lines);
  }

  String getBody() {
    return status > 0 ? lines.stream().map(Line::text).collect(Collectors.joining("\n")) : "";
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(String text) {
    lines.add(new Line(text, clockMicros.getAsLong()));
  }

  /** The response's future reports the failure. */
  @Override
  public void onError(Throwable failure) {}

  @Override
  public void onComplete() {}
}
