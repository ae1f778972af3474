package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.due.DuePartition;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.WriteRefusedException;
import io.orgledger.internal.proto.DueQuery;
import io.orgledger.internal.proto.DueUpdate;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.KeyState;

/** Runs the requests to a partition of the due index, in place of an application's operations. */
final class DueIndexRunner {
  private DueIndexRunner() {}

  static Outcome runRequest(
      long round, KeyState state, Request request, PagePins pins, long nowMillis) {
    DuePartition partition = new DuePartition(state, pins);
    boolean isWrite = request.getKind() == Request.Kind.KIND_WRITE;
    if (!request
        .getOperation()
        .equals(isWrite ? DuePartition.UPDATE_OPERATION : DuePartition.QUERY_OPERATION)) {
      throw new RejectedException(ErrorCodes.INVALID, Messages.RESERVED_KEY_MESSAGE);
    }
    try {
      if (isWrite) {
        partition.applyUpdate(DueUpdate.parseFrom(request.getInput()), nowMillis);
        return Outcomes.createAnswer(
            Status.STATUS_SAVED, round, state.getVersion(), ByteString.EMPTY);
      }
      ByteString result = partition.runQuery(DueQuery.parseFrom(request.getInput())).toByteString();
      return Outcomes.createAnswer(Status.STATUS_READ, round, state.getVersion(), result);
    } catch (InvalidProtocolBufferException e) {
      throw new RejectedException(ErrorCodes.INVALID, "malformed input: " + e.getMessage());
    } catch (WriteRefusedException e) {
      return Outcomes.createError(
          Status.STATUS_UNAVAILABLE,
          round,
          state,
          ErrorCodes.OVERLOADED,
          "the replica has no memory for the write");
    }
  }
}
