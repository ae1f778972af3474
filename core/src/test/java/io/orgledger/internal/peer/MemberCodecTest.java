package io.orgledger.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.KeyAssignment;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemberCodecTest {
  @Test
  void keepsObjectNameFormat() {
    Member member = new Member(0xabc, "a", 7, "h:1", Member.State.SEALED);

    assertThat(MemberCodec.getObjectName(member)).isEqualTo("members/0000000000000abc.7.YQ.aDox");
  }

  @Test
  void parsesObjectNamesOfAnyLengthWithShortSegments() throws CorruptObjectException {
    for (int length = 0; length < 300; length++) {
      Member member =
          new Member(-1, "../é " + "n".repeat(length), 12, "[::1]:7000", Member.State.STANDBY);
      String objectName = MemberCodec.getObjectName(member);

      assertThat(MemberCodec.parseObjectName(objectName)).isEqualTo(member);
      assertThat(objectName).matches("members(/[\\w.+-]{1,201})+").doesNotContain("/./", "/../");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"members/", "members/1.2.YQ", "members/xyz.1.YQ.YQ", "members/1.1.%.YQ"})
  void rejectsMalformedObjectName(String objectName) {
    assertThatThrownBy(() -> MemberCodec.parseObjectName(objectName))
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining(objectName);
  }

  @ParameterizedTest
  @EnumSource(LoadClass.class)
  void encodesAllFieldsOfAdvertisement(LoadClass loadClass) {
    var advertisement =
        new Advertisement(
            3,
            2,
            1,
            List.of(4L),
            List.of(new HotKey(5, 6)),
            loadClass,
            List.of(new KeyAssignment(7, 8, 9)));

    assertThat(MemberCodec.fromRecord(MemberCodec.toRecord(advertisement)))
        .isEqualTo(advertisement);
  }

  @ParameterizedTest
  @EnumSource(Member.State.class)
  void mapsEachStateToRecordStateOfSameName(Member.State state) {
    Member member = new Member(1, "a", 2, "h:1", state);
    MemberRecord record = MemberCodec.toRecord(member);

    assertThat(record.getState().name()).isEqualTo(state.name());
    assertThat(MemberCodec.fromRecord(record)).isEqualTo(member);
  }
}
