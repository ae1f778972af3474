package io.orgledger.example;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import java.util.concurrent.CompletableFuture;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** Deposits to and reads a wallet. Each wallet is one key, and any instance serves any wallet. */
@RestController
class WalletController {
  static final Command<Long, Long> DEPOSIT =
      Command.of(
          "deposit",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, cents) -> transaction.add("balance", cents));

  static final Query<Empty, Long> BALANCE =
      Query.of("balance", 1, Codec.EMPTY, Codec.LONG, (view, input) -> view.getLong("balance"));

  private final Replica replica;

  WalletController(Replica replica) {
    this.replica = replica;
  }

  @PostMapping("/wallets/{wallet}/deposits")
  CompletableFuture<Long> saveDeposit(
      @PathVariable String wallet,
      @RequestHeader("Idempotency-Key") String idempotencyKey,
      @RequestParam long cents) {
    return replica
        .submit(wallet, RequestId.of(idempotencyKey), DEPOSIT, cents)
        .thenApply(WalletController::getSavedValue);
  }

  @GetMapping("/wallets/{wallet}/balance")
  CompletableFuture<Long> getBalance(@PathVariable String wallet) {
    return replica.query(wallet, BALANCE, Empty.INSTANCE).thenApply(WalletController::getReadValue);
  }

  @ExceptionHandler
  ProblemDetail describeInvalidIdentifier(IllegalArgumentException exception) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.BAD_REQUEST, exception.getMessage());
  }

  private static long getSavedValue(WriteResult<Long> result) {
    HttpStatus status =
        switch (result.status()) {
          case SAVED, DUPLICATE -> HttpStatus.OK;
          case REJECTED -> HttpStatus.UNPROCESSABLE_CONTENT;
          case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE;
          case UNKNOWN -> HttpStatus.GATEWAY_TIMEOUT;
        };
    if (status.isError()) {
      throw new ResponseStatusException(status, result.errorMessage());
    }
    return result.requireValue();
  }

  private static long getReadValue(QueryResult<Long> result) {
    if (result.status() == QueryResult.Status.UNAVAILABLE) {
      throw new ResponseStatusException(HttpStatus.SERVICE_UNAVAILABLE, result.errorMessage());
    }
    return result.requireValue();
  }
}
