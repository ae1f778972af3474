package io.orgledger.internal.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchScannerTest {
  private static final ByteString BATCH =
      RecordBatch.newBuilder()
          .addRecords(
              LogRecord.newBuilder()
                  .setKey("größe")
                  .setRound(1L << 40)
                  .setListing(Listing.LISTING_RELEASED)
                  .setDelta(
                      Delta.newBuilder()
                          .setAfterVersion(6)
                          .setLastVersion(7)
                          .setNextDueMillis(1_700_000_000_000L)
                          .setItems(ByteString.copyFromUtf8("x".repeat(200)))
                          .setChangeTime(9)))
          .addRecords(LogRecord.newBuilder().setKey("without-delta").setRound(2))
          .addRecords(LogRecord.getDefaultInstance())
          .addChanges(ChangeBlock.newBuilder().setLength(5))
          .build()
          .toByteString();

  private static List<RecordFragment> scanBatch(ByteString batch) throws IOException {
    List<RecordFragment> fragments = new ArrayList<>();
    BatchScanner.scanBatch(batch, fragments::add);
    return fragments;
  }

  private static void assertMatchesParser(ByteString batch, RecordBatch parsed) throws IOException {
    List<RecordFragment> fragments = scanBatch(batch);
    assertThat(fragments).hasSize(parsed.getRecordsCount());
    for (int index = 0; index < fragments.size(); index++) {
      RecordFragment fragment = fragments.get(index);
      LogRecord expected = parsed.getRecords(index);
      assertThat(fragment.key()).isEqualTo(expected.getKey());
      assertThat(fragment.round()).isEqualTo(expected.getRound());
      assertThat(fragment.listing()).isEqualTo(expected.getListing());
      assertThat(fragment.lastVersion()).isEqualTo(expected.getDelta().getLastVersion());
      assertThat(fragment.nextDueMillis()).isEqualTo(expected.getDelta().getNextDueMillis());
      assertThat(Delta.parseFrom(fragment.encodedDelta())).isEqualTo(expected.getDelta());
    }
  }

  @Test
  void findsTheRecordsOfContiguousSlicedAndConcatenatedBatches() throws IOException {
    ByteString padded =
        ByteString.copyFrom(ByteString.copyFromUtf8("pad").concat(BATCH).toByteArray());
    for (ByteString batch : List.of(BATCH, padded.substring(3), BATCH.concat(BATCH))) {
      assertMatchesParser(batch, RecordBatch.parseFrom(batch));
    }
  }

  @Test
  void matchesTheGeneratedParserOnMutatedBatches() throws IOException {
    Random random = new Random(1);
    int validCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] bytes = BATCH.toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      RecordBatch parsed;
      try {
        parsed = RecordBatch.parseFrom(bytes);
      } catch (InvalidProtocolBufferException e) {
        continue;
      }
      validCount++;
      assertMatchesParser(ByteString.copyFrom(bytes), parsed);
    }
    assertThat(validCount).isGreaterThan(1000);
  }

  @Test
  void matchesTheGeneratedParserOnTruncatedBatches() throws IOException {
    for (int length = 1; length < BATCH.size(); length++) {
      ByteString truncated = BATCH.substring(0, length);
      RecordBatch parsed;
      try {
        parsed = RecordBatch.parseFrom(truncated);
      } catch (InvalidProtocolBufferException e) {
        assertThatThrownBy(() -> scanBatch(truncated)).isInstanceOf(IOException.class);
        continue;
      }
      assertMatchesParser(truncated, parsed);
    }
  }

  @Test
  void reportsAMalformedDeltaAsDamageOfTheRoot() {
    // Field 5 is a message, whose only byte here starts a tag that does not end.
    ByteString delta = ByteString.fromHex("2a0180");
    var fragment = new RecordFragment("key", 1, Listing.LISTING_ACQUIRED, 1, 0, delta, 0, 0, 0);
    var reads = new RecordReads(1, /* store= */ null);
    reads.addQuery(new RecordQuery("key", 1, 0), List.of(fragment));
    List<String> outcomes = new ArrayList<>();

    reads.start(unused -> outcomes.add("read"), outcomes::add, outcomes::add);

    assertThat(outcomes).singleElement().asString().contains("root", "malformed delta");
  }

  @Test
  void listsEveryKeyOfTheWarmUpLog() {
    assertThat(LogImageWarmUp.indexLogs()).isEqualTo(8);
  }
}
