package io.orgledger.internal.embedded;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.Handoff;
import io.orgledger.api.KeyExplanation;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.QueryResult;
import io.orgledger.internal.direct.DirectQuarantine;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.key.RoundHistory;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.upgrade.FeatureLevelMonitor;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the engine's diagnostics to their public types. */
final class Diagnostics {
  /** The gauges that engines do not add up to. The replica has the value of highest magnitude. */
  private static final Set<String> NON_ADDITIVE_SERIES =
      Set.of(
          "clock_skew_millis",
          "history_closed_time_millis",
          "id_filter_bits_per_id",
          "outbox_barrier_active",
          "quarantined_operations",
          "takeover_wait_millis");

  private Diagnostics() {}

  static SortedMap<String, Long> combineMetrics(List<SortedMap<String, Long>> valuesByEngine) {
    SortedMap<String, Long> combined = new TreeMap<>();
    BinaryOperator<Long> selectExtreme = BinaryOperator.maxBy(Comparator.comparingLong(Math::abs));
    for (SortedMap<String, Long> values : valuesByEngine) {
      values.forEach(
          (series, value) ->
              combined.merge(
                  series, value, NON_ADDITIVE_SERIES.contains(series) ? selectExtreme : Long::sum));
    }
    return combined;
  }

  static List<Handoff> combineHandoffs(List<List<HandoffEvent>> eventsByEngine) {
    return convertHandoffs(
        eventsByEngine.stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(HandoffEvent::getTimeMillis).reversed())
            .limit(RoundHistory.MAX_EVENT_COUNT)
            .toList());
  }

  static Map<String, Long> combineBusiestKeys(List<Map<String, Long>> countsByEngine) {
    Map<String, Long> combined = new LinkedHashMap<>();
    countsByEngine.stream()
        .flatMap(counts -> counts.entrySet().stream())
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(KeyTable.BUSIEST_KEY_COUNT)
        .forEach(entry -> combined.put(entry.getKey(), entry.getValue()));
    return combined;
  }

  static List<MemberInfo> convertMembers(View view, FeatureLevelMonitor releases) {
    return view.getMembers().stream()
        .filter(Member::isPrimary)
        .map(member -> convertMember(member, releases.findVersion(member)))
        .toList();
  }

  private static List<Handoff> convertHandoffs(List<HandoffEvent> events) {
    return events.stream().map(Diagnostics::convertHandoff).toList();
  }

  static QueryResult<KeyExplanation> decodeExplanation(Response response, Duration roundTrip) {
    return Messages.decodeQueryResultWith(response, bytes -> parseExplanation(bytes, roundTrip));
  }

  static QueryResult<String> decodeHolder(Response response) {
    return Messages.decodeQueryResultWith(
        response, bytes -> parseExplanation(bytes, Duration.ZERO).holder());
  }

  private static MemberInfo convertMember(Member member, @Nullable String release) {
    return new MemberInfo(
        member.name(),
        member.generation(),
        member.address(),
        ObjectNames.formatLogId(member.logId()),
        MemberInfo.State.valueOf(member.state().name()),
        release);
  }

  private static Handoff convertHandoff(HandoffEvent event) {
    return new Handoff(
        event.getKey(),
        event.getRound(),
        Instant.ofEpochMilli(event.getTimeMillis()),
        event.getCause(),
        event.getPreviousHolder(),
        Duration.ofNanos(event.getDurationNanos()));
  }

  private static KeyExplanation parseExplanation(byte[] bytes, Duration roundTrip) {
    KeyDiagnostics diagnostics;
    try {
      diagnostics = KeyDiagnostics.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
    return new KeyExplanation(
        diagnostics.getHolder(),
        diagnostics.getPreferredOwner(),
        diagnostics.getQueueDepth(),
        diagnostics.getStateBytes(),
        diagnostics.getLogBytes(),
        diagnostics.getRequestCount(),
        Duration.ofNanos(diagnostics.getLoadNanos()),
        Duration.ofNanos(diagnostics.getExecuteNanos()),
        Duration.ofNanos(diagnostics.getCommitNanos()),
        roundTrip,
        convertHandoffs(diagnostics.getHandoffsList()),
        diagnostics.getQuarantineList().stream().map(DirectQuarantine::convertEntry).toList(),
        List.copyOf(diagnostics.getProblemsList()));
  }
}
