package io.orgledger.testkit.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class CompressedChangesTest {
  @Test
  void expandsBlockAfterBytesThatOnlyEqualTheMagicNumber() {
    byte[] records = "record".repeat(20).getBytes(UTF_8);
    ByteString body =
        ByteString.fromHex("28b52ffdff").concat(ByteString.copyFrom(Zstd.compress(records)));

    assertThat(CompressedChanges.expandBlocks(body))
        .isEqualTo(body.concat(ByteString.copyFrom(records)));
  }
}
