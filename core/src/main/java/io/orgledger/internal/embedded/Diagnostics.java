package io.orgledger.internal.embedded;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.Handoff;
import io.orgledger.api.KeyExplanation;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.QueryResult;
import io.orgledger.internal.direct.DirectQuarantine;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.upgrade.FeatureLevelMonitor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the engine's diagnostics to their public types. */
final class Diagnostics {
  private Diagnostics() {}

  static List<MemberInfo> convertMembers(View view, FeatureLevelMonitor releases) {
    return view.getMembers().stream()
        .map(member -> convertMember(member, releases.findVersion(member)))
        .toList();
  }

  static List<Handoff> convertHandoffs(List<HandoffEvent> events) {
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
