package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.RejectedException;
import io.orgledger.api.SavedRequest;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.page.WriteRefusedException;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.UndoneRanges;
import io.orgledger.internal.time.TimeInterval;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.tree.WriteTooLargeException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Runs a query, or a write whose request id is new. Any other write is answered from what its id
 * has saved.
 */
final class RequestRunner {
  private static final int SUBMISSIONS_HEAP_DIVISOR = 64;

  private final TimeSource timeSource;
  private final ClusterStatus cluster;
  private final OperationTable<StateTransaction> commands;
  private final OperationTable<StateReader> queries;
  private final RenamedCommands renamedCommands;
  private final RestoreHolds restoreHolds;
  private final AppliedSubmissions submissions =
      new AppliedSubmissions(Runtime.getRuntime().maxMemory() / SUBMISSIONS_HEAP_DIVISOR);

  private record Trial(boolean hasReadTime, boolean isRejected) {}

  RequestRunner(
      TimeSource timeSource,
      ClusterStatus cluster,
      OperationTable<StateTransaction> commands,
      OperationTable<StateReader> queries,
      RenamedCommands renamedCommands,
      RestoreHolds restoreHolds) {
    this.restoreHolds = restoreHolds;
    this.timeSource = timeSource;
    this.cluster = cluster;
    this.commands = commands;
    this.queries = queries;
    this.renamedCommands = renamedCommands;
  }

  Outcome runWrite(String key, long round, KeyState state, Request request, PagePins pins) {
    TimeInterval time = timeSource.readTime();
    long nowMillis = time.earliestMillis();
    // The id comes first, so that a holder without the command still recognizes a retry.
    RequestLookup lookup;
    try {
      lookup = findRequest(state, request, nowMillis, pins);
      if (lookup instanceof RequestLookup.OutsideWindow && time.getWidthMillis() > 0) {
        // If any time of the interval has the timestamp in its window, the nearest one does.
        nowMillis =
            Math.max(nowMillis, Math.min(request.getIdTimestampMillis(), time.latestMillis()));
        lookup = findRequest(state, request, nowMillis, pins);
      }
    } catch (PageMissException e) {
      recordCommandMisses(new StateTransaction(key, state, pins, time, cluster), request, pins);
      if (pins.getRequiredBytes() <= pins.getLimitBytes()) {
        return Outcomes.PAGE_MISS;
      }
      // Only a new id may be rejected, so this records the misses of its lookup alone.
      pins.discardMisses();
      lookup = findRequest(state, request, nowMillis, pins);
    }
    if (lookup instanceof RequestLookup.Conflict) {
      // The id may have been saved under another command name, or have lost its result.
      for (long hash : listStoredHashes(request)) {
        if (findWithHash(state, request, hash, nowMillis, pins)
            instanceof RequestLookup.Duplicate duplicate) {
          lookup = duplicate;
          break;
        }
        if (findWithHash(state, request, StoredRequest.toRemovedResultHash(hash), nowMillis, pins)
            instanceof RequestLookup.Duplicate removed) {
          return Outcomes.createErasedAnswer(
              Outcomes.newDuplicateResponse(round, removed),
              removed,
              "had expired or was erased before a restore");
        }
      }
    }
    boolean matchesAnyHash = lookup instanceof RequestLookup.Conflict;
    if (matchesAnyHash) {
      lookup = findWithHash(state, request, SavedRequest.ANY_HASH, nowMillis, pins);
    }
    if (lookup instanceof RequestLookup.Duplicate duplicate) {
      long version = duplicate.version();
      Response.Builder response = Outcomes.newDuplicateResponse(round, duplicate);
      if (duplicate.round() == 0 && submissions.contains(request.getSubmissionId(), version)) {
        response.setSameSubmission(true);
      }
      boolean hasNoResult =
          request.getDiscardsResult() || (matchesAnyHash && duplicate.result().isEmpty());
      if (hasNoResult && !duplicate.rejected()) {
        response
            .setErrorCode(ErrorCodes.RESULT_NOT_STORED)
            .setErrorMessage("the write of version " + version + " did not store its result");
      }
      if (version >= state.getErasure().getVersion()) {
        return Outcomes.createWriteAnswer(response, duplicate.result(), duplicate.rejected());
      }
      response.setIsUnverified(request.hasIdTimestampMillis() && !response.getSameSubmission());
      return Outcomes.createErasedAnswer(
          response, duplicate, "was erased at version " + state.getErasure().getVersion());
    }
    if (lookup instanceof RequestLookup.Conflict conflict) {
      throw new RejectedException(
          ErrorCodes.ID_CONFLICT,
          "the id was used at version " + conflict.version() + " with different content");
    }
    if (lookup instanceof RequestLookup.Undecided) {
      return Outcomes.createError(
          Status.STATUS_UNAVAILABLE,
          round,
          state,
          ErrorCodes.UNAVAILABLE,
          "the id was saved over 24 hours ago by the holder's or an exporter's time, which the cluster's clock has not confirmed yet");
    }
    if (lookup instanceof RequestLookup.OutsideWindow outside
        && (!time.isBounded() || wasInWindowBeforeJump(state, request, pins))) {
      return Outcomes.createError(
          Status.STATUS_UNAVAILABLE,
          round,
          state,
          ErrorCodes.UNAVAILABLE,
          outside.reason() + ", but the clocks disagree or have just jumped");
    }
    if (lookup instanceof RequestLookup.OutsideWindow outside) {
      throw new RejectedException(
          ErrorCodes.OUTSIDE_WINDOW,
          outside.reason()
              + "; this request was not applied, but an earlier attempt with its id may be saved");
    }
    var command = commands.find(request.getOperation(), request.getOperationVersion());
    if (restoreHolds.refusesCommand(key, request.getOperation())
        && command != null
        && !command.isReserved()) {
      return Outcomes.createError(
          Status.STATUS_UNAVAILABLE,
          round,
          state,
          ErrorCodes.RESTORING,
          "a restore of the key is about to be applied");
    }
    if (command == null) {
      return Outcomes.createUnsupported(round, state, request);
    }
    var transaction = new StateTransaction(key, state, pins, time, cluster);
    transaction.requestedCommandName = command.getName();
    if (lookup instanceof RequestLookup.Undone undone) {
      transaction.undoneRequestVersions = undone.versions();
    }
    return applyRequest(command, transaction, state, round, request, pins);
  }

  /** Skips the ids of undone writes. A new id needs no read of their ranges. */
  private RequestLookup findRequest(
      KeyState state, Request request, long nowMillis, PagePins pins) {
    RequestLookup lookup = state.findRequest(request, nowMillis, pins);
    // A restore leaves the outbox as it is, and so the reports of its attempts.
    if (lookup instanceof RequestLookup.New
        || lookup instanceof RequestLookup.OutsideWindow
        || Messages.isAttemptReport(request)) {
      return lookup;
    }
    ByteString ranges = state.get(StoredNames.UNDONE_VERSIONS, pins);
    if (ranges == null || (lookup instanceof RequestLookup.Duplicate && isIrreversible(request))) {
      return lookup;
    }
    LongPredicate isUndone = UndoneRanges.decodePredicate(ranges);
    List<Long> skippedVersions = new ArrayList<>();
    lookup =
        state.findRequest(
            request,
            nowMillis,
            pins,
            version -> isUndone.test(version) && skippedVersions.add(version));
    return lookup instanceof RequestLookup.New ? new RequestLookup.Undone(skippedVersions) : lookup;
  }

  private boolean isIrreversible(Request request) {
    var command = commands.find(request.getOperation(), request.getOperationVersion());
    return command != null && command.isIrreversible();
  }

  private boolean wasInWindowBeforeJump(KeyState state, Request request, PagePins pins) {
    OptionalLong millis = timeSource.findTimeBeforeJump();
    return millis.isPresent()
        && !(state.findRequest(request, millis.getAsLong(), pins)
            instanceof RequestLookup.OutsideWindow);
  }

  /** Returns the hashes that {@code request} has under the names of its command. */
  private Set<Long> listStoredHashes(Request request) {
    Set<Long> hashes = new LinkedHashSet<>();
    for (long hash : renamedCommands.listRequestHashes(request)) {
      hashes.add(Messages.toStoredHash(hash, !request.getDiscardsResult()));
    }
    hashes.add(request.getRequestHash());
    return hashes;
  }

  private RequestLookup findWithHash(
      KeyState state, Request request, long hash, long nowMillis, PagePins pins) {
    return findRequest(state, request.toBuilder().setRequestHash(hash).build(), nowMillis, pins);
  }

  /** Runs the command for a new request id, and saves its result or rejection under that id. */
  private Outcome applyRequest(
      MonitoredOperation<StateTransaction> command,
      StateTransaction transaction,
      KeyState state,
      long round,
      Request request,
      PagePins pins) {

    long storedRound = transaction.getFeatureLevel() >= 3 ? round : 0;
    ByteString result;
    boolean rejected = false;
    try {
      TimeInterval time = transaction.time;
      if (!time.isBounded()
          && runTrial(command, transaction.restartTransaction(pins), request, pins).hasReadTime()) {
        return createSkewError(round, state, time);
      }
      result =
          Writes.applyCommand(command, transaction, request.getInput(), request, storedRound, pins);
    } catch (WriteRefusedException e) {
      return Outcomes.createError(
          Status.STATUS_UNAVAILABLE,
          round,
          state,
          ErrorCodes.OVERLOADED,
          "the replica has no memory for the write");
    } catch (WriteTooLargeException e) {
      boolean isFinal = e.hasRefusedSize() && !command.isReserved();
      return Outcomes.createError(
          isFinal ? Status.STATUS_REJECTED : Status.STATUS_UNAVAILABLE,
          round,
          state,
          ErrorCodes.LIMIT_EXCEEDED,
          e.getMessage());
    } catch (RejectedException e) {
      if (transaction.hasReadTime() && transaction.time.getWidthMillis() > 0) {
        if (!runTrial(command, transaction.restartAtLatestTime(), request, pins).isRejected()) {
          return pins.hasMisses()
              ? Outcomes.PAGE_MISS
              : createSkewError(round, state, transaction.time);
        }
      }
      // Nobody retries the library's own requests after a rejection.
      boolean isOwnRequest =
          command.isReserved() && !MessageTransitions.FIRST_ATTEMPT_REJECTED.equals(e.getCode());
      if (isOwnRequest || !ErrorCodes.isSavedRejection(Writes.truncateError(e.getCode()))) {
        throw e;
      }
      result = SavedRejections.applyRejection(state, request, storedRound, e, transaction.time);
      rejected = true;
      if (ErrorCodes.STALE_PLAN.equals(e.getCode())) {
        restoreHolds.addHold(transaction.getKey(), request.getOperation());
      }
    }
    if (result == null) {
      return Outcomes.PAGE_MISS;
    }
    if (!rejected && !command.isReserved()) {
      restoreHolds.removeHold(transaction.getKey());
    }

    long submissionId = request.getSubmissionId();
    long version = state.getVersion();
    // Until the write is saved, its tag is in the buffer, and a takeover may still discard it.
    return Outcomes.createWriteAnswer(
        Outcomes.newResponse(Status.STATUS_SAVED, round, version),
        result,
        rejected,
        storedRound == 0 ? () -> submissions.add(submissionId, version) : null);
  }

  /** Runs the command without applying it. After a page miss, both results are false. */
  private static Trial runTrial(
      MonitoredOperation<StateTransaction> command,
      StateTransaction transaction,
      Request request,
      PagePins pins) {
    try {
      boolean isComplete = command.run(transaction, request.getInput(), pins) != null;
      return new Trial(isComplete && transaction.hasReadTime(), /* isRejected= */ false);
    } catch (RejectedException e) {
      return new Trial(transaction.hasReadTime(), /* isRejected= */ true);
    } finally {
      transaction.close();
    }
  }

  private static Outcome createSkewError(long round, KeyState state, TimeInterval time) {
    String cause =
        time.getWidthMillis() == 0
            ? "the store has not confirmed the holder's clock since a pause"
            : "the holder's clock and the store's differ by " + time.getWidthMillis() + " ms";
    return Outcomes.createError(
        Status.STATUS_UNAVAILABLE,
        round,
        state,
        ErrorCodes.UNAVAILABLE,
        "this write depends on the time, and " + cause);
  }

  /** Runs a command for its page misses only, so that a cold key loads in one round of reads. */
  private void recordCommandMisses(StateTransaction transaction, Request request, PagePins pins) {
    var command = commands.find(request.getOperation(), request.getOperationVersion());
    if (command != null) {
      try {
        command.run(transaction, request.getInput(), pins);
      } catch (QuarantinedException reportedIfTheIdIsNew) {
        // A retry of a saved write is still a duplicate.
      }
      transaction.close();
    }
  }

  Outcome runQuery(String key, long round, KeyState state, Request request, PagePins pins) {
    var query = queries.find(request.getOperation(), request.getOperationVersion());
    if (query == null) {
      return Outcomes.createUnsupported(round, state, request);
    }
    var view = new QueryView(key, state, pins, timeSource.readTime(), cluster);
    try {
      ByteString result = query.run(view, request.getInput(), pins);
      if (result == null) {
        ReadLimit.checkPages(pins);
        return Outcomes.PAGE_MISS;
      }
      StateTransaction.checkSize("the result", result.size(), Limits.MAX_QUERY_RESULT_BYTES);
      return Outcomes.createAnswer(Status.STATUS_READ, round, state.getVersion(), result);
    } finally {
      view.close();
    }
  }
}
