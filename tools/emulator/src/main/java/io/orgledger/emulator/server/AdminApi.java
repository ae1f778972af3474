package io.orgledger.emulator.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.orgledger.emulator.admin.AdminJson;
import io.orgledger.emulator.admin.Behavior;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LimitEnforcer;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.emulator.server.FaultInjector.Fault;
import io.orgledger.emulator.storage.ObjectNames;
import io.orgledger.emulator.storage.Storage;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves {@code /_admin/...}. Faults and simulated latency do not apply to it. */
record AdminApi(
    Storage storage, RuntimeSettings settings, FaultInjector faults, RequestCounters counters) {
  /** Not a valid bucket name, so it cannot collide with the emulator's bucket. */
  static final String BUCKET = "_admin";

  private static final Pattern HISTORY_ROUTE = Pattern.compile("GET history/([0-9]{1,18})");
  private static final Pattern FAULT_ROUTE =
      Pattern.compile("(GET|DELETE) faults/([0-9]{1,18})|POST faults/([0-9]{1,18})/release");

  FullHttpResponse handleRequest(S3Request request, ByteBuf payload) throws IOException {
    Object result;
    try {
      result =
          executeRoute(
              request.http().method().name() + " " + request.name(), ByteBufUtil.getBytes(payload));
    } catch (IOException | IllegalArgumentException e) {
      throw new S3Exception(
          S3Error.INVALID_ARGUMENT, ObjectNames.fromText(String.valueOf(e.getMessage())));
    }
    FullHttpResponse response =
        Responses.createResponse(200, Unpooled.wrappedBuffer(AdminJson.encode(result)));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    return response;
  }

  private Object executeRoute(String route, byte[] body) throws IOException {
    return switch (route) {
      case "GET stats" -> counters.getStats(storage);
      case "GET latency" -> settings.latencyModel;
      case "PUT latency" -> {
        settings.latencyModel = AdminJson.decode(body, LatencyModel.class);
        yield settings.latencyModel;
      }
      case "GET behavior" -> settings.behavior;
      case "PUT behavior" -> {
        settings.behavior = AdminJson.decode(body, Behavior.class);
        yield settings.behavior;
      }
      case "GET limits" -> settings.limiter.getLimits();
      case "PUT limits" -> {
        ServiceLimits limits = AdminJson.decode(body, ServiceLimits.class);
        settings.limiter = new LimitEnforcer(limits, System.nanoTime());
        yield limits;
      }
      case "GET faults" -> faults.listFaults().stream().map(Fault::getStatus).toList();
      case "POST faults" -> faults.addFault(AdminJson.decode(body, FaultRule.class)).getStatus();
      case "DELETE faults" -> {
        faults.listFaults().forEach(faults::removeFault);
        yield Map.of();
      }
      default -> executeParameterizedRoute(route);
    };
  }

  private Object executeParameterizedRoute(String route) {
    if (route.startsWith("PUT latency/")) {
      LatencyModel model = LatencyModel.forName(route.substring(route.indexOf('/') + 1));
      settings.latencyModel = model;
      return model;
    }
    Matcher history = HISTORY_ROUTE.matcher(route);
    if (history.matches()) {
      return counters.getHistory(Long.parseLong(history.group(1)));
    }
    Matcher matcher = FAULT_ROUTE.matcher(route);
    if (!matcher.matches()) {
      throw new S3Exception(S3Error.NO_SUCH_RESOURCE, "The admin API has no route " + route);
    }
    boolean isRelease = matcher.group(3) != null;
    Fault fault = faults.getFault(Long.parseLong(matcher.group(isRelease ? 3 : 2)));
    if (isRelease) {
      fault.releaseHeldRequests();
    } else if (matcher.group(1).equals("DELETE")) {
      faults.removeFault(fault);
    }
    return fault.getStatus();
  }
}
