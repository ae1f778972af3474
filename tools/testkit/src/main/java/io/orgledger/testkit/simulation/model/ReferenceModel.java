package io.orgledger.testkit.simulation.model;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedFeatureLevels;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Checks every answer, store read and external effect against the promises, as it happens. */
public final class ReferenceModel {
  private static final int REMEMBERED_ROUND_COUNT = 128;

  private final StoreAudit audit;
  private final SimulatedFeatureLevels levels;
  private final Map<String, KeyHistory> histories = new HashMap<>();

  /** The key's saved version when the first attempt of a write began, by action id. */
  private final Map<Long, Long> startVersionsById = new HashMap<>();

  /** The writes that began below feature level 3, whose id records may lack round and tag. */
  private final Set<Long> level2ActionIds = new HashSet<>();

  public ReferenceModel(StoreAudit audit, SimulatedFeatureLevels levels) {
    this.audit = audit;
    this.levels = levels;
  }

  /** Notes the start of a write attempt, and returns the checker of its response. */
  public Consumer<Response> startWrite(String key, Action action) {
    long minVersion =
        startVersionsById.computeIfAbsent(action.id(), id -> audit.getSavedVersion(key));
    long erasedVersion = getSavedErasureVersion(key);
    if (!levels.isKnownToAll(FeatureLevel.LEVEL_3)) {
      level2ActionIds.add(action.id());
    }
    return response -> {
      if (response.getErrorCode().equals(ErrorCodes.ERASED)) {
        checkErasedAnswer(key, action, response);
        return;
      }
      check(
          response.getStatus() != Status.STATUS_DUPLICATE || response.getVersion() >= erasedVersion,
          "erasure: key=%s: %s got its result after the erasure at version %d",
          key,
          action,
          erasedVersion);
      switch (response.getStatus()) {
        case STATUS_SAVED, STATUS_DUPLICATE -> checkSavedWrite(key, action, response);
        case STATUS_REJECTED -> checkRejection(key, action, response, minVersion);
        case STATUS_UNAVAILABLE -> getHistory(key).addRefusal(action);
        case STATUS_UNKNOWN -> {}
        default -> throw new Violation("key=" + key + ": a write got " + response);
      }
    };
  }

  /**
   * Returns the checker of a write that reuses a saved request id with other contents. After an
   * erasure, contents are not compared, and only an id with a timestamp is rejected.
   */
  public Consumer<Response> startConflictingWrite(String key, Action action, boolean hasTimestamp) {
    getHistory(key).addRefusal(action);
    Predicate<Response> isErased =
        response ->
            response.getErrorCode().equals(ErrorCodes.ERASED)
                && getHistory(key).isErased(response.getVersion(), audit.getSavedVersion(key));
    return response ->
        check(
            switch (response.getStatus()) {
              case STATUS_REJECTED ->
                  response.getErrorCode().equals(ErrorCodes.ID_CONFLICT)
                      || response.getErrorCode().equals(ErrorCodes.OUTSIDE_WINDOW)
                      || (hasTimestamp && isErased.test(response));
              case STATUS_DUPLICATE -> !hasTimestamp && isErased.test(response);
              case STATUS_UNAVAILABLE, STATUS_UNKNOWN -> true;
              default -> false;
            },
            "promise 6: key=%s: %s reuses a saved id, and got %s",
            key,
            action,
            response);
  }

  /** Notes the start of an owner read or store read, and returns the checker of its response. */
  public Consumer<Response> startRead(String key) {
    long minVersion = audit.getSavedVersion(key);
    return response -> {
      if (response.getStatus() == Status.STATUS_READ) {
        checkRead(key, decodeResult(key, response), minVersion);
      } else {
        check(
            response.getStatus() == Status.STATUS_UNAVAILABLE
                || response.getStatus() == Status.STATUS_UNKNOWN,
            "key=%s: a read got %s",
            key,
            response);
      }
    };
  }

  /** Checks the state of a past version. */
  void checkPastRead(String key, Observation observation) {
    observeSaved(key, observation);
  }

  /** Checks that an outbox message leaves only after the write that enqueued it is saved. */
  public void checkDelivery(String key, SimulatedApplication.Message message) {
    observeSaved(key, message.enqueuedAt());
  }

  /** Returns whether the latest observed state has a timer or an outbox entry. */
  public boolean hasPendingJobs(String key) {
    return getHistory(key).hasPendingJobs();
  }

  /** Returns the version of the latest erasure that has been observed, or 0. */
  public long getSavedErasureVersion(String key) {
    return getHistory(key).getSavedErasureVersion();
  }

  private void checkErasedAnswer(String key, Action action, Response response) {
    check(response.getResult().isEmpty(), "erasure: key=%s: %s got %s", key, action, response);
    getHistory(key)
        .addErasedAnswer(
            action, response.getRejected(), response.getVersion(), audit.getSavedVersion(key));
  }

  KeyHistory getHistory(String key) {
    return histories.computeIfAbsent(key, KeyHistory::new);
  }

  private void checkSavedWrite(String key, Action action, Response response) {
    Observation observation = decodeResult(key, response);
    Action applied = observeSaved(key, observation).action;
    boolean isDuplicate = response.getStatus() == Status.STATUS_DUPLICATE;
    check(
        applied != null
            && applied.equals(isDuplicate ? action.withAttemptId(applied.attemptId()) : action),
        "promise 6: key=%s: %s got %s with the result of %s",
        key,
        action,
        response.getStatus(),
        applied);
    check(
        !level2ActionIds.isEmpty() || audit.hasMarker(key),
        "rule 8: key=%s: %s is answered before the creation marker is stored",
        key,
        action);
    long savedRound = audit.getSavedRound(key, observation.version());
    boolean isLevel2Write = level2ActionIds.contains(action.id());
    check(
        !isDuplicate
            || !action.equals(applied)
            || (isLevel2Write && audit.getHead(key).getRound() > savedRound),
        "first submission: key=%s: %s is a duplicate of itself",
        key,
        action);
    long laterRoundCount = audit.getSavedRound(key, audit.getSavedVersion(key)) - savedRound;
    check(
        (isDuplicate && isLevel2Write && laterRoundCount >= REMEMBERED_ROUND_COUNT)
            ? response.getRound() >= savedRound
            : response.getRound() == savedRound,
        "promise 1: key=%s: version %d landed at round %d, but is answered with round %d",
        key,
        observation.version(),
        savedRound,
        response.getRound());
  }

  private void checkRejection(String key, Action action, Response response, long minVersion) {
    getHistory(key).addRefusal(action);
    if (response.getErrorCode().equals(ErrorCodes.OUTSIDE_WINDOW)) {
      return;
    }
    check(
        response.getErrorCode().equals(SimulatedApplication.NEGATIVE_BALANCE),
        "key=%s: %s got %s",
        key,
        action,
        response);
    Observation observation = Observation.parseHex(response.getErrorMessage());
    ModelState state = checkRead(key, observation, minVersion).state;
    getHistory(key).addRejection(action, response.getVersion());
    check(
        response.getVersion() == observation.version() + 1,
        "final rejection: key=%s: %s saw version %d, and is rejected at version %d",
        key,
        action,
        observation.version(),
        response.getVersion());
    // The rejection's own version must be saved, and must change nothing.
    observeSaved(key, new Observation(response.getVersion(), observation.digest(), 0));
    check(
        state != null && state.apply(action) == null,
        "key=%s: %s is rejected, but the model's %s allows it",
        key,
        action,
        state);
  }

  private KeyHistory.Execution checkRead(String key, Observation observation, long minVersion) {
    check(
        observation.version() >= minVersion,
        "promises 4 and 6: key=%s: stale read of version %d, begun after version %d was saved",
        key,
        observation.version(),
        minVersion);
    return observeSaved(key, observation);
  }

  private KeyHistory.Execution observeSaved(String key, Observation observation) {
    check(
        observation.version() <= audit.getSavedVersion(key),
        "promise 1: key=%s: version %d has left the replica, but the store has only version %d",
        key,
        observation.version(),
        audit.getSavedVersion(key));
    return getHistory(key).observe(observation);
  }

  private static Observation decodeResult(String key, Response response) {
    Observation observation = Observation.CODEC.decode(response.getResult().toByteArray());
    check(
        observation.version() == response.getVersion(),
        "key=%s: the response has version %d, and its result version %d",
        key,
        response.getVersion(),
        observation.version());
    return observation;
  }
}
