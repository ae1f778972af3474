package io.orgledger.testkit.simulation.model;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.testkit.audit.Violation;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All executions of actions on one key, saved or not, as a tree whose nodes are named by their hash
 * chain. An observation by a client proves that a node is saved, and all saved nodes must lie on
 * one path. So writes with an unknown outcome need no search: a later observation places them.
 */
final class KeyHistory {
  private final String key;
  private final Map<Long, Execution> executionsByDigest = new HashMap<>();
  private final Map<Long, Execution> savedRequestsById = new HashMap<>();
  private final Set<Long> refusedAttemptIds = new HashSet<>();
  private final Map<Long, Long> rejectionVersionsById = new HashMap<>();
  private final Map<Long, Long> rejectedIdsByVersion = new HashMap<>();

  /** The action ids of answers without a result, by version, until the saved path gets there. */
  private final NavigableMap<Long, Long> erasedAnswers = new TreeMap<>();

  private Execution lastSaved;
  private long savedErasureVersion;

  /** One run of the command; the root of the tree has no action. */
  static final class Execution {
    final @Nullable Execution parent;
    final @Nullable Action action;
    final long version;

    /** Null if the model does not allow this execution. */
    final @Nullable ModelState state;

    /** The library's own writes, such as delivery attempts, take versions between two actions. */
    long maxObservedVersion;

    @Nullable Execution savedChild;

    /** Why the time of this execution forbids saving it, or null. */
    @Nullable String clockViolation;

    Execution(
        @Nullable Execution parent,
        @Nullable Action action,
        long version,
        @Nullable ModelState state) {
      this.parent = parent;
      this.action = action;
      this.version = version;
      this.state = state;
      maxObservedVersion = version;
    }

    boolean isErasure() {
      return action != null && action.kind() == Action.Kind.ERASE;
    }
  }

  KeyHistory(String key) {
    this.key = key;
    lastSaved = new Execution(null, null, 0, ModelState.EMPTY);
    executionsByDigest.put(0L, lastSaved);
  }

  void addExecution(
      long parentDigest,
      long digest,
      long version,
      Action action,
      @Nullable String clockViolation) {
    Execution parent = executionsByDigest.get(parentDigest);
    if (parent != null && !executionsByDigest.containsKey(digest)) {
      ModelState state = parent.state == null ? null : parent.state.apply(action);
      var execution = new Execution(parent, action, version, state);
      execution.clockViolation = clockViolation;
      executionsByDigest.put(digest, execution);
    }
  }

  /** Checks something that left a replica or the store, and returns the execution it shows. */
  Execution observe(Observation observation) {
    Execution seen = executionsByDigest.get(observation.digest());
    if (seen == null) {
      throw new Violation("key=" + key + ": no execution produced " + observation);
    }
    if (seen.savedChild == null && seen != lastSaved) {
      extendSavedPath(seen);
    }
    Execution next = seen.savedChild;
    check(
        seen.version <= observation.version()
            && (next == null || next.version > observation.version()),
        "promise 3: key=%s: version %d shows the state of version %d",
        key,
        observation.version(),
        seen.version);
    seen.maxObservedVersion = Math.max(seen.maxObservedVersion, observation.version());
    check(
        observation.checksum() == 0
            || (seen.state != null && observation.checksum() == seen.state.computeChecksum()),
        "promise 1: key=%s: the contents at version %d differ from the model's %s",
        key,
        observation.version(),
        seen.state);
    return seen;
  }

  /** Notes an attempt that was answered as not applied. */
  void addRefusal(Action action) {
    refusedAttemptIds.add(action.attemptId());
    Execution saved = savedRequestsById.get(action.id());
    if (saved != null && saved.action != null) {
      checkNotRefused(saved.action, saved.version);
    }
  }

  /** Notes that the command's rejection of {@code action} is saved as {@code version}. */
  void addRejection(Action action, long version) {
    long firstVersion = rejectionVersionsById.computeIfAbsent(action.id(), id -> version);
    addRefusal(action);
    check(
        firstVersion == version,
        "final rejection: key=%s: %s is rejected at versions %d and %d",
        key,
        action,
        firstVersion,
        version);
    check(
        rejectedIdsByVersion.computeIfAbsent(version, unused -> action.id()) == action.id(),
        "promise 3: key=%s: version %d holds two rejections",
        key,
        version);
  }

  /** Returns the version of the latest erasure that an observation has shown to be saved. */
  long getSavedErasureVersion() {
    return savedErasureVersion;
  }

  /** Returns whether an erasure has run after {@code version}, up to {@code savedVersion}. */
  boolean isErased(long version, long savedVersion) {
    return executionsByDigest.values().stream()
        .anyMatch(
            node -> node.isErasure() && node.version > version && node.version <= savedVersion);
  }

  /** Checks the answer that {@code action} has {@code version}, whose result is erased. */
  void addErasedAnswer(Action action, boolean rejected, long version, long savedVersion) {
    check(
        isErased(version, savedVersion),
        "erasure: key=%s: the result of version %d is erased, but no erasure up to version %d is",
        key,
        version,
        savedVersion);
    if (rejected) {
      addRejection(action, version);
    } else {
      erasedAnswers.put(version, action.id());
      checkErasedAnswers();
    }
  }

  private void checkErasedAnswers() {
    Map<Long, Long> answers = erasedAnswers.headMap(lastSaved.version, true);
    answers.forEach(
        (version, actionId) -> {
          Execution saved = savedRequestsById.get(actionId);
          check(
              saved != null && saved.version == version,
              "promise 6: key=%s: action %d is answered with version %d, which did not apply it",
              key,
              actionId,
              version);
        });
    answers.clear();
  }

  /**
   * Returns a 64-bit marker of each value, result and message that only executions below {@code
   * version} have produced.
   */
  Set<Long> listContentBefore(long version) {
    Set<Long> earlier = new HashSet<>();
    Set<Long> later = new HashSet<>();
    executionsByDigest.forEach(
        (digest, node) -> {
          if (node.action != null) {
            Set<Long> markers = node.version < version ? earlier : later;
            markers.add(digest);
            if (node.action.kind() == Action.Kind.PUT && node.action.amount() >= Long.BYTES) {
              markers.add(ByteBuffer.wrap(node.action.createValue(Long.BYTES)).getLong());
            }
          }
        });
    earlier.removeAll(later);
    return earlier;
  }

  /** Returns the executions that observations have shown to be saved, latest first. */
  List<Execution> listSavedExecutions() {
    List<Execution> executions = new ArrayList<>();
    for (Execution node = lastSaved; node.parent != null; node = node.parent) {
      executions.add(node);
    }
    return executions;
  }

  boolean hasPendingJobs() {
    return lastSaved.state != null && lastSaved.state.hasPendingJobs();
  }

  private void extendSavedPath(Execution target) {
    Deque<Execution> path = new ArrayDeque<>();
    for (Execution node = target; node != lastSaved; node = node.parent) {
      if (node == null) {
        throw new Violation(
            "promises 1 and 3: key=%s: version %d does not descend from saved version %d (%s)"
                .formatted(key, target.version, lastSaved.version, lastSaved.action));
      }
      path.push(node);
    }
    for (Execution node : path) {
      checkExecution(node);
      lastSaved.savedChild = node;
      lastSaved = node;
      if (node.isErasure()) {
        savedErasureVersion = node.version;
      }
    }
    checkErasedAnswers();
  }

  private void checkExecution(Execution node) {
    Action action = node.action;
    check(
        node.clockViolation == null,
        "clocks: key=%s: version %d: %s",
        key,
        node.version,
        node.clockViolation);
    check(
        node.version > lastSaved.maxObservedVersion,
        "promise 3: key=%s: version %d is used twice",
        key,
        node.version);
    if (action == null || node.state == null) {
      throw new Violation(
          "promise 7: key=%s: version %d applies %s, which the model's %s does not allow"
              .formatted(key, node.version, action, lastSaved.state));
    }
    if (action.kind() != Action.Kind.FIRE_TIMER && action.kind() != Action.Kind.COMPLETE_DELIVERY) {
      check(
          savedRequestsById.put(action.id(), node) == null,
          "promise 6: key=%s: version %d applies %s a second time",
          key,
          node.version,
          action);
      checkNotRefused(action, node.version);
    }
  }

  private void checkNotRefused(Action action, long version) {
    check(
        !rejectionVersionsById.containsKey(action.id()),
        "final rejection: key=%s: version %d applies %s, although an attempt of it was rejected",
        key,
        version,
        action);
    check(
        !refusedAttemptIds.contains(action.attemptId()),
        "rule 5: key=%s: version %d applies %s, which was answered as not applied",
        key,
        version,
        action);
  }
}
