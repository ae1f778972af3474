package io.orgledger.testkit.check;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.load.KeySpace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Everything that was recorded about one key. All of its times are from one process's clock. */
final class KeyRecords {
  final String key;
  final List<Attempt> attempts = new ArrayList<>();
  final List<FinalState> finalStates = new ArrayList<>(1);
  private final Map<Long, RecordedWrite> writesById = new LinkedHashMap<>();
  private final Findings findings;

  KeyRecords(int keyIndex, Findings findings) {
    key = KeySpace.getKey(keyIndex);
    this.findings = findings;
  }

  static boolean isRead(Attempt attempt) {
    return attempt.getKind() == Kind.OWNER_READ || attempt.getKind() == Kind.STORE_READ;
  }

  static long getEndMicros(Attempt attempt) {
    return attempt.getStartMicros() + attempt.getDurationMicros();
  }

  /** Returns the property that a wrong answer to {@code attempt} violates. */
  static Property getProperty(Attempt attempt) {
    return switch (attempt.getKind()) {
      case OWNER_READ -> Property.OWNER_READS;
      case STORE_READ -> Property.STORE_READS;
      case TRANSACTION -> Property.CREDIT_LIMITS;
      case INVOICE -> Property.INVOICE_NUMBERS;
      case JOB -> Property.JOBS;
      default -> Property.SINGLE_HISTORY;
    };
  }

  static String describeAttempt(Attempt attempt) {
    return "[%s id=%x sent=%s %s after %d ms, round=%d version=%d %s]"
        .formatted(
            attempt.getKind(),
            attempt.getId(),
            Instant.ofEpochMilli(TimeUnit.MICROSECONDS.toMillis(attempt.getStartMicros())),
            attempt.getOutcome(),
            TimeUnit.MICROSECONDS.toMillis(attempt.getDurationMicros()),
            attempt.getRound(),
            attempt.getVersion(),
            attempt.getErrorCode())
        .replace(" ]", "]");
  }

  void addAttempt(Attempt attempt) {
    attempts.add(attempt);
    if (!isRead(attempt)) {
      writesById.computeIfAbsent(attempt.getId(), id -> new RecordedWrite()).addAttempt(attempt);
    }
  }

  RecordedWrite getWrite(Attempt attempt) {
    return requireNonNull(writesById.get(attempt.getId()));
  }

  Collection<RecordedWrite> getWrites() {
    return writesById.values();
  }

  List<RecordedWrite> getWrites(Kind kind) {
    return getWrites().stream().filter(write -> write.getRequest().getKind() == kind).toList();
  }

  FinalState getLastState() {
    return finalStates.get(finalStates.size() - 1);
  }

  void addChecked(Property property, long count) {
    findings.addChecked(property, count);
  }

  /** Records a violation. An {@link Attempt} among the arguments is described in full. */
  @FormatMethod
  void addViolation(Property property, String format, Object... arguments) {
    Object[] values =
        Stream.of(arguments).map(v -> v instanceof Attempt a ? describeAttempt(a) : v).toArray();
    findings.addViolation(property, key + ": " + String.format(Locale.ROOT, format, values));
  }
}
