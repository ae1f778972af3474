package io.orgledger.internal.format1;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.state.StateEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key's entries during one run, by their stored names. A read may miss a page. */
public interface StoredEntries {
  @Nullable ByteString get(String name);

  /** Returns the value before this run's changes. */
  @Nullable ByteString getPrevious(String name);

  List<StateEntry> scan(String from, @Nullable String to, Direction direction, int limit);

  /** Returns the stored name that the ledger's entry {@code name} has had since format 2. */
  String getLedgerName(String name);

  /** Returns the stored name that the ledger's timer {@code id} has had since format 2. */
  String getLedgerTimerName(String id);
}
