package io.orgledger.testkit.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.orgledger.harness.ZstdFrames;
import org.junit.jupiter.api.Test;

class ZstdFramesTest {
  private static final byte[] RECORDS = "record".repeat(20).getBytes(UTF_8);

  @Test
  void expandsFrameAfterBytesThatOnlyEqualTheMagicNumber() {
    ByteString body =
        ByteString.fromHex("28b52ffdff").concat(ByteString.copyFrom(Zstd.compress(RECORDS)));

    assertThat(ZstdFrames.expandFrames(body.toByteArray()))
        .isEqualTo(body.concat(ByteString.copyFrom(RECORDS)).toByteArray());
  }

  @Test
  void expandsFrameInsideFrame() {
    assertThat(ZstdFrames.expandFrames(Zstd.compress(Zstd.compress(RECORDS)))).endsWith(RECORDS);
  }
}
