package io.orgledger.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.Member.State;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.proto.WriterStatus;
import io.orgledger.internal.stream.WriterSelector.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriterSelectorTest {
  private static final long OWN_LOG_ID = 1;
  private static final GroupLoad LOAD = GroupLoad.ofHolder(500);

  private record FixedPeers(View view) implements StreamPeers {
    @Override
    public View getView() {
      return view;
    }

    @Override
    public boolean isSuspected(long logId) {
      return false;
    }

    @Override
    public void sendMessage(long logId, StreamMessage.Builder message) {}
  }

  @Test
  void asksJoiningMembersAfterJoinedOnesAndNoOthers() {
    WriterSelector selector =
        createSelector(State.DRAINING, State.JOINING, State.STANDBY, State.JOINED, State.JOINING);

    List<Long> logIds = getLogIds(selector.listAllWriters(LOAD));

    assertThat(logIds).startsWith(4L).containsExactlyInAnyOrder(4L, 2L, 5L);
  }

  @Test
  void dissolvesYoungerStreamUnlessOlderOneIsBusy() {
    WriterSelector selector = createSelector(State.JOINED, State.JOINED, State.JOINED);
    selector.recordStatus(createStatus(2, /* startMillis= */ 10).build());
    selector.recordStatus(createStatus(3, /* startMillis= */ 20).build());

    assertThat(selector.listBetterWriters(2, LOAD)).isEmpty();
    assertThat(getLogIds(selector.listBetterWriters(3, LOAD))).containsExactly(2L);

    selector.recordStatus(createStatus(2, /* startMillis= */ 10).setBusy(true).build());

    assertThat(selector.listBetterWriters(3, LOAD)).isEmpty();
    assertThat(getLogIds(selector.listBetterWriters(2, LOAD))).startsWith(3L).doesNotContain(2L);
  }

  @Test
  void movesOnlyLogInItsOwnStreamToFullGroup() {
    WriterSelector selector = createSelector(State.JOINED, State.JOINED);
    selector.recordStatus(createStatus(OWN_LOG_ID, /* startMillis= */ 10).build());
    selector.recordStatus(
        createStatus(2, /* startMillis= */ 20).setWritesPerSecond(10_000).build());

    assertThat(getLogIds(selector.listRetainedWriters(LOAD))).doesNotContain(2L);
    assertThat(selector.listBetterWriters(OWN_LOG_ID, LOAD))
        .singleElement()
        .matches(candidate -> candidate.logId() == 2 && candidate.leavesOwnStream());
  }

  @Test
  void asksMembersInOrderOfLoadClass() {
    List<Member> members = createMembers(State.JOINED, State.JOINED, State.JOINED, State.JOINED);
    for (int spareIndex = 0; spareIndex < members.size(); spareIndex++) {
      int busyIndex = (spareIndex + 1) % members.size();
      List<Member> classified = new ArrayList<>(members);
      classified.set(spareIndex, withLoadClass(members.get(spareIndex), LoadClass.SPARE));
      classified.set(busyIndex, withLoadClass(members.get(busyIndex), LoadClass.BUSY));

      assertThat(getLogIds(createSelector(classified).listAllWriters(LOAD)))
          .startsWith(spareIndex + 1L)
          .endsWith(busyIndex + 1L);
    }
  }

  @Test
  void movesFromBusyWriterToNewOneAmongSixtyFullStreams() {
    WriterSelector selector =
        createSelector(Collections.nCopies(100, State.JOINED).toArray(State[]::new));
    List<Long> order = new ArrayList<>(getLogIds(selector.listAllWriters(LOAD)));
    order.remove(OWN_LOG_ID);
    for (int index = 0; index < 60; index++) {
      selector.recordStatus(
          createStatus(order.get(index), index)
              .setWritesPerSecond(10_000)
              .setBusy(index == 0)
              .build());
    }

    assertThat(getLogIds(selector.listBetterWriters(order.get(0), LOAD))).contains(order.get(60));
  }

  private static Member withLoadClass(Member member, LoadClass loadClass) {
    return member.withAdvertisement(new Advertisement(1, 1, 1, List.of(), List.of(), loadClass));
  }

  private static WriterSelector createSelector(State... states) {
    return createSelector(createMembers(states));
  }

  /** The members have the log ids 1, 2 and so on. */
  private static List<Member> createMembers(State... states) {
    return IntStream.range(0, states.length)
        .mapToObj(index -> new Member(index + 1L, "r" + index, 1, "r" + index, states[index]))
        .toList();
  }

  private static WriterSelector createSelector(List<Member> members) {
    return new WriterSelector(
        OWN_LOG_ID,
        new ManualScheduler(),
        new FixedPeers(new View(members)),
        StreamSettings.forZone(""));
  }

  private static WriterStatus.Builder createStatus(long logId, long startMillis) {
    return WriterStatus.newBuilder()
        .setLogId(logId)
        .setStartMillis(startMillis)
        .setWritesPerSecond(2000)
        .setMessageWeight(400)
        .setValidNanos(1);
  }

  private static List<Long> getLogIds(List<Candidate> candidates) {
    return candidates.stream().map(Candidate::logId).toList();
  }
}
