package io.orgledger.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.emulator.storage.AuditRecord;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.load.KeySpace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditCheckTest {
  private static final String KEY = KeySpace.getKey(0);

  private final Findings findings = new Findings();
  private final AuditCheck audit = new AuditCheck("prefix/", findings);
  private final Root.Builder firstLog = Root.newBuilder().setLogId(1);
  private final Root.Builder secondLog = Root.newBuilder().setLogId(2);
  private long putCount;

  @BeforeEach
  void saveFirstWrite() {
    putHead(1, firstLog, 0);
    commitWrite(firstLog, 1, 1);
  }

  @Test
  void acceptsTakeoverAfterSeal() {
    takeOverAndWrite();
    checkAnswer(1, 1);
    checkAnswer(2, 2);
    assertThat(findings.getExamples(Property.STORE_ORDER)).isEmpty();
    assertThat(findings.getCheckedCount(Property.STORE_ORDER)).isEqualTo(putCount);
  }

  @Test
  void detectsLowerRoundLandingAfterHigherRound() {
    takeOverAndWrite();
    commitWrite(secondLog, 1, 3);
    assertViolation("lands after round 2");
  }

  @Test
  void detectsCommitToSealedLog() {
    takeOverAndWrite();
    commitWrite(firstLog.setState(LogState.LOG_STATE_OPEN), 1, 2);
    assertViolation("goes from LOG_STATE_SEALED");
  }

  @Test
  void detectsHeadWithLowerRound() {
    takeOverAndWrite();
    putHead(1, firstLog, 2);
    assertViolation("round 1 replaces round 2");
  }

  @Test
  void detectsTakeoverWithoutFence() {
    putHead(2, secondLog, 1);
    assertViolation("neither released nor sealed");
  }

  @Test
  void detectsTakeoverThatLosesWrite() {
    putRoot(firstLog.setState(LogState.LOG_STATE_SEALED));
    putHead(2, secondLog, 0);
    assertViolation("the saved version is 1");
  }

  @Test
  void detectsAcknowledgedWriteThatNeverLanded() {
    checkAnswer(1, 2);
    assertViolation("never landed");
  }

  @Test
  void detectsAnswerWithAnotherRound() {
    takeOverAndWrite();
    checkAnswer(1, 2);
    assertViolation("landed at round 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsEarlyEndWhoseReleaseFollows(boolean isReserved) {
    endRoundEarly(4, isReserved);
    // The root in flight has the batches that a stalled stream has left unsaved.
    commitEmptyBatches(firstLog);
    commitRecord(firstLog, createRecord(1, 1, 1).setListing(Listing.LISTING_RELEASED));
    commitEmptyBatches(firstLog);
    assertThat(findings.getExamples(Property.STORE_ORDER)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsEarlyEndWithoutRelease(boolean isReserved) {
    endRoundEarly(4, isReserved);
    putRoot(firstLog.setSequence(firstLog.getSequence() + 1));
    putRoot(firstLog.setSequence(firstLog.getSequence() + 1));
    assertViolation("has no release");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsEarlyEndBelowLevel4(boolean isReserved) {
    endRoundEarly(3, isReserved);
    assertViolation("ends before its release at feature level 3");
  }

  @Test
  void detectsReservedRoundThatOmitsSavedWrite() {
    putFeatureLevel(4);
    putHead(createHead(2, secondLog, 0).setPredecessorLogId(1));
    commitRecord(secondLog, createRecord(2, 0, 0));
    assertViolation("reach version 0, but version 1 is saved");
  }

  private void endRoundEarly(int featureLevel, boolean isReserved) {
    putFeatureLevel(featureLevel);
    Head.Builder head = createHead(2, secondLog, 1);
    putHead(isReserved ? head.setPredecessorLogId(1) : head.setPrecedesRelease(true));
    commitWrite(secondLog, 2, 2);
  }

  private void putFeatureLevel(int level) {
    var cluster = ClusterRecord.newBuilder().setFeatureLevel(level).build();
    putObject(ObjectNames.CLUSTER, ObjectFormat.CLUSTER.encode(cluster));
  }

  private void commitEmptyBatches(Root.Builder log) {
    putRoot(log.setSequence(log.getSequence() + 1).setLastBatch(log.getLastBatch() + 100));
  }

  private void takeOverAndWrite() {
    putRoot(firstLog.setState(LogState.LOG_STATE_SEALED));
    putHead(2, secondLog, 1);
    commitWrite(secondLog, 2, 2);
  }

  private void putHead(long round, Root.Builder log, long baseVersion) {
    putHead(createHead(round, log, baseVersion));
  }

  private static Head.Builder createHead(long round, Root.Builder log, long baseVersion) {
    Head.Builder head = Head.newBuilder().setKey(KEY).setRound(round).setLogId(log.getLogId());
    head.getSnapshotBuilder().getBufferBuilder().setLastVersion(baseVersion);
    return head;
  }

  private void putHead(Head.Builder head) {
    putObject(ObjectNames.getHeadName(KEY), ObjectFormat.HEAD.encode(head.build()));
  }

  private void commitWrite(Root.Builder log, long round, long version) {
    commitRecord(log, createRecord(round, version - 1, version));
  }

  private static LogRecord.Builder createRecord(long round, long afterVersion, long lastVersion) {
    var delta = Delta.newBuilder().setAfterVersion(afterVersion).setLastVersion(lastVersion);
    return LogRecord.newBuilder().setKey(KEY).setRound(round).setDelta(delta);
  }

  private void commitRecord(Root.Builder log, LogRecord.Builder record) {
    ByteString batch = RecordBatch.newBuilder().addRecords(record).build().toByteString();
    putRoot(log.setSequence(log.getSequence() + 1).addBatches(batch));
  }

  private void putRoot(Root.Builder log) {
    putObject(ObjectNames.getRootName(log.getLogId()), ObjectFormat.ROOT.encode(log.build()));
  }

  private void putObject(String name, ByteString body) {
    String etag = "etag-" + ++putCount;
    audit.replayRecord(
        new AuditRecord(
            putCount,
            0,
            "replica",
            "prefix/" + name,
            false,
            body.size(),
            etag,
            body.toByteArray()));
  }

  private void checkAnswer(long round, long version) {
    var records = new KeyRecords(0, findings);
    records.addAttempt(Attempt.newBuilder().setRound(round).setVersion(version).build());
    audit.checkKey(records);
  }

  private void assertViolation(String expectedText) {
    assertThat(findings.getExamples(Property.STORE_ORDER))
        .singleElement()
        .asString()
        .contains(expectedText);
  }
}
