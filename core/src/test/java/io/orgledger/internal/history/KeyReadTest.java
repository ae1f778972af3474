package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.ChangeRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyReadTest {
  private static final String KEY = "acme";

  @Test
  void skipsPageOfCarriedRecordsThatPrecedeRange() {
    var archive = new ArchiveFixture();
    archive.putInterval(
        1,
        List.of(
            archive.createRecord("other", new byte[0]),
            archive.createCarriedRecord(KEY, /* writeTime= */ 1),
            archive.createRecord(KEY, new byte[0])));

    var page =
        (ArchiveResult.KeyRecords)
            archive.readFirstRecord(KEY, KeyRange.ofTimes(1, Long.MAX_VALUE));

    assertThat(page.records()).extracting(ChangeRecord::getVersion).containsExactly(2L);
  }
}
