package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.StoredNames.LEDGER;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Transaction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ContestedNameLookupTest {
  private static final String METER = "mcalls";
  private static final String BLOCK = "bcalls";

  private final RunnerFixture fixture = new RunnerFixture(Application.newBuilder());

  @Test
  void writesBufferedMeterWithoutPageAfterReadingAnotherEntry() {
    writeLedger(
        transaction -> {
          for (int index = 0; index < 200; index++) {
            transaction.put("z" + index, new byte[20]);
          }
        });
    fixture.reopenCold();
    writeLedger(
        transaction -> {
          transaction.put(METER, new byte[] {1});
          transaction.put(BLOCK, new byte[] {1});
        });
    fixture.reopenCold();
    fixture.pageMissCount = 0;

    writeLedger(
        transaction -> {
          byte[] meter = transaction.get(METER);
          transaction.put(BLOCK, transaction.get(BLOCK));
          transaction.put(METER, meter);
        });

    assertThat(fixture.pageMissCount).isZero();
  }

  private void writeLedger(Consumer<Transaction> function) {
    fixture.write(
        transaction -> transaction.runInNamespace(LEDGER, () -> function.accept(transaction)));
  }
}
