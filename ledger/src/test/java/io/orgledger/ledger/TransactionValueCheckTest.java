package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.Condition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A value is checked as JSON on the protocol thread, so a repeated run must not check it again. */
class TransactionValueCheckTest {
  private final TransactionRequest.Builder request =
      TransactionRequest.newBuilder()
          .addOperations(EntryOperation.newBuilder().setName("a").setPutJson("{"));

  @Test
  void checksNoValueInARunThatMissesAPage() {
    assertThatThrownBy(() -> applyRequest(/* missesPages= */ true)).hasMessage("page miss");
  }

  @Test
  void reportsAnInvalidValueBeforeAFailedCondition() {
    request.addConditions(Condition.newBuilder().setName("a").setExists(true));

    assertThatThrownBy(() -> applyRequest(/* missesPages= */ false))
        .hasMessageContaining("one JSON value");
  }

  /** Runs the command on a key without entries. */
  private void applyRequest(boolean missesPages) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("get") && missesPages) {
            throw new IllegalStateException("page miss");
          }
          return arguments != null && arguments[arguments.length - 1] instanceof Supplier<?> body
              ? body.get()
              : null;
        };
    Object transaction =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Transaction.class}, handler);
    Transactions.APPLY.execute((Transaction) transaction, request.build());
  }
}
