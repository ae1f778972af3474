package io.orgledger.testkit.simulation.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Runs {@link Action}s through the public library API. Each one extends a hash chain in the key's
 * state and reports the link to the reference model, which computes the expected contents itself.
 */
public final class SimulatedApplication {
  static final String NEGATIVE_BALANCE = "negative_balance";
  static final Query<Empty, Observation> QUERY =
      Query.of("observe", 1, Codec.EMPTY, Observation.CODEC, SimulatedApplication::observeState);

  private static final String DIGEST = "digest";
  private static final int SCAN_LIMIT = 10_000;
  private static final Outbox.RetryPolicy RETRY_POLICY =
      new Outbox.RetryPolicy(
          Duration.ofSeconds(1),
          Duration.ofMillis(100),
          Duration.ofSeconds(1),
          Duration.ofDays(1000));

  private final ReferenceModel model;
  private final ClockAudit clockAudit;
  private final Command<Action, Observation> command;
  private final Outbox<Message, Empty> outbox;

  /** An outbox message. */
  public record Message(Observation enqueuedAt, Action action) {
    private static final int OBSERVATION_BYTES = 3 * Long.BYTES;

    private byte[] encode() {
      byte[] actionBytes = Action.CODEC.encode(action);
      return ByteBuffer.allocate(OBSERVATION_BYTES + actionBytes.length)
          .put(Observation.CODEC.encode(enqueuedAt))
          .put(actionBytes)
          .array();
    }

    private static Message decode(byte[] bytes) {
      return new Message(
          Observation.CODEC.decode(bytes),
          Action.CODEC.decode(Arrays.copyOfRange(bytes, OBSERVATION_BYTES, bytes.length)));
    }
  }

  public SimulatedApplication(ReferenceModel model, ClockAudit clockAudit) {
    this.clockAudit = clockAudit;
    this.model = model;
    command =
        Command.of("act", 1, Action.CODEC, Observation.CODEC, this::applyAction)
            .withRequestHash(Action::id);
    outbox =
        new Outbox<>(
            "effects",
            Codec.of(Message::encode, Message::decode),
            Codec.EMPTY,
            (transaction, id, message, answer) ->
                applyAction(transaction, message.action().withKind(Action.Kind.COMPLETE_DELIVERY)),
            RETRY_POLICY);
  }

  /** Returns the definitions for one replica, which delivers messages to {@code handler}. */
  public Application createDefinitions(Outbox.Handler<Message, Empty> handler) {
    return Application.newBuilder()
        .addCommand(command)
        .addQuery(QUERY)
        .addOutbox(outbox, handler)
        .build();
  }

  public Request encodeWrite(String key, RequestId requestId, Action action) {
    return Messages.encodeSubmission(Write.of(key, requestId, command, action), action.attemptId());
  }

  public Request encodeRead(String key) {
    return Messages.encodeQuery(key, QUERY, Empty.INSTANCE);
  }

  private Observation applyAction(Transaction transaction, Action action) {
    long version = transaction.getVersion();
    long parentDigest = transaction.getLong(DIGEST);
    String clockViolation = clockAudit.findViolation(transaction, action);
    long digest =
        Hashing.komihash5_0()
            .hashStream()
            .putLong(parentDigest)
            .putLong(version)
            .putBoolean(clockViolation == null)
            .putBytes(Action.CODEC.encode(action))
            .getAsLong();
    String entryName = ModelState.ENTRY_PREFIX + action.index();
    String timerId = Integer.toString(action.index());
    switch (action.kind()) {
      case PUT -> transaction.put(entryName, action.createValue());
      case DELETE -> transaction.delete(entryName);
      case ADD -> {
        if (transaction.add(ModelState.BALANCE, action.amount()) < 0) {
          throw new RejectedException(
              NEGATIVE_BALANCE, new Observation(version - 1, parentDigest, 0).formatHex());
        }
      }
      case ERASE -> transaction.clear();
      case SET_TIMER -> setTimer(transaction, timerId, action);
      case CANCEL_TIMER -> transaction.cancelTimer(timerId);
      case ENQUEUE ->
          transaction.enqueue(
              outbox,
              Long.toString(action.id()),
              new Message(new Observation(version, digest, 0), action));
      case FIRE_TIMER, COMPLETE_DELIVERY -> {}
    }
    transaction.put(DIGEST, Codec.LONG, digest);
    model
        .getHistory(transaction.getKey())
        .addExecution(parentDigest, digest, version, action, clockViolation);
    return new Observation(
        version, digest, action.readsWholeState() ? computeChecksum(transaction) : 0);
  }

  /** A negative amount sets a fixed time in the past, and any other a delay. */
  private void setTimer(Transaction transaction, String id, Action action) {
    Duration delay = Duration.ofMillis(action.amount());
    Action firing = action.withKind(Action.Kind.FIRE_TIMER);
    if (delay.isNegative()) {
      transaction.setTimer(id, transaction.getTime().plus(delay), command, firing);
    } else {
      transaction.setTimerAfter(id, delay, command, firing);
    }
  }

  static Observation observeState(StateView view, Empty input) {
    return new Observation(view.getVersion(), view.getLong(DIGEST), computeChecksum(view));
  }

  private static long computeChecksum(StateView view) {
    NavigableMap<String, Long> values = new TreeMap<>();
    for (var entry : view.scan(NameRange.ALL, SCAN_LIMIT)) {
      if (entry.name().equals(ModelState.BALANCE)) {
        values.put(entry.name(), Codec.LONG.decode(entry.value()));
      } else if (!entry.name().equals(DIGEST)) {
        values.put(entry.name(), ModelState.hashValue(entry.value()));
      }
    }
    for (var timer : view.listTimers(NameRange.ALL, SCAN_LIMIT)) {
      values.put(ModelState.TIMER_PREFIX + timer.id(), Action.CODEC.decode(timer.input()).id());
    }
    for (var entry : view.listOutboxEntries(NameRange.ALL, SCAN_LIMIT)) {
      values.put(
          ModelState.OUTBOX_PREFIX + entry.id(), Message.decode(entry.message()).action().id());
    }
    return new ModelState(values).computeChecksum();
  }
}
