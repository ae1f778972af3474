package io.orgledger.ledger.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A sender keeps its latest 100,000 transfers, also if a loss has skipped numbers among them. */
class TransferRetentionTest {
  private static final long OFFSET = 1_800_000_000_000L;

  private final TreeMap<String, byte[]> entries = new TreeMap<>();
  private final Transaction transaction =
      (Transaction)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {Transaction.class}, this::invokeMethod);

  @Test
  void deletesTransfersBeforeLossInOrder() {
    entries.put(EntryNames.TRANSFER_NUMBER_OFFSET, Codec.LONG.encode(OFFSET));
    for (long number : new long[] {1, 2, OFFSET + 3, OFFSET + 4}) {
      entries.put(EntryNames.ofTransfer(number), new byte[0]);
    }

    Transfers.deleteOldestTransfer(transaction, OFFSET + 100_000);
    assertThat(entries).containsKey(EntryNames.ofTransfer(1));
    for (long count = 100_001; count <= 100_003; count++) {
      Transfers.deleteOldestTransfer(transaction, OFFSET + count);
    }

    assertThat(entries)
        .containsOnlyKeys(EntryNames.TRANSFER_NUMBER_OFFSET, EntryNames.ofTransfer(OFFSET + 4));
  }

  @Test
  void keepsRecentTransfersAfterErasure() {
    entries.put(EntryNames.TRANSFER_NUMBER_OFFSET, Codec.LONG.encode(OFFSET));
    entries.put(EntryNames.ofTransfer(OFFSET + 200_000), new byte[0]);

    Transfers.deleteOldestTransfer(transaction, OFFSET + 200_001);

    assertThat(entries).containsKey(EntryNames.ofTransfer(OFFSET + 200_000));
  }

  private Object invokeMethod(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.isDefault()) {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    }
    return switch (method.getName()) {
      case "get" -> entries.get((String) arguments[0]);
      case "delete" -> entries.remove((String) arguments[0]);
      case "scan" -> {
        var range = (NameRange) arguments[0];
        yield entries.subMap(range.from(), range.to()).entrySet().stream()
            .limit((int) arguments[1])
            .map(entry -> new Entry(entry.getKey(), entry.getValue()))
            .toList();
      }
      default -> throw new UnsupportedOperationException(method.getName());
    };
  }
}
