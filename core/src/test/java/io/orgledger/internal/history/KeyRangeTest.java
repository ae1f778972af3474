package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.ChangeRecord;
import org.junit.jupiter.api.Test;

class KeyRangeTest {
  private static final KeyPosition LATEST =
      new KeyPosition("key", /* version= */ 30, /* time= */ 5000, 0, /* mayGetLaterTime= */ true);

  @Test
  void continuesToLatestVersionAfterRecordThatTakeoverHasGivenLaterTime() {
    KeyRange range = KeyRange.ofTimes(1000, Long.MAX_VALUE);

    assertThat(range.skipRecord(createRecord(25, 7000)).isEmptyAt(LATEST)).isFalse();
    assertThat(range.skipRecord(createRecord(30, 7005)).isEmptyAt(LATEST)).isTrue();
  }

  @Test
  void isEmptyIfItStartsAfterLatestWrite() {
    assertThat(KeyRange.ofTimes(5000, Long.MAX_VALUE).isEmptyAt(LATEST)).isTrue();
  }

  private static ChangeRecord createRecord(long version, long time) {
    return ChangeRecord.newBuilder().setVersion(version).setTime(time).build();
  }
}
