package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.health.FailedCommit;
import io.orgledger.internal.membership.MembershipLifecycle;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SlotScan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows the engine a view in which a {@link ViewFilter} has altered or hidden members. */
final class FalsifiedMembership implements MembershipLifecycle {
  private final MembershipLifecycle delegate;
  private ViewFilter filter = ViewFilter.NONE;
  private @Nullable Host host;
  private @Nullable Member self;
  private boolean notified;
  private @Nullable View trueView;
  private View falsifiedView = View.EMPTY;

  FalsifiedMembership(MembershipLifecycle delegate) {
    this.delegate = delegate;
  }

  void setFilter(ViewFilter newFilter) {
    filter = newFilter;
    trueView = null;
    if (host != null && notified) {
      host.onViewChanged(getView());
    }
  }

  /** Returns the replica's latest log, or 0 before the first. */
  long getLogId() {
    return self == null ? 0 : self.logId();
  }

  @Override
  public View getView() {
    View view = delegate.getView();
    if (filter == ViewFilter.NONE) {
      return view;
    }
    if (view != trueView) {
      trueView = view;
      List<Member> members = new ArrayList<>();
      for (Member member : view.getMembers()) {
        boolean isOwn = self == null || member.address().equals(self.address());
        Member shown = filter.falsifyMember(member);
        if (isOwn) {
          members.add(shown == null ? member : shown.withState(member.state()));
        } else if (shown != null) {
          members.add(shown);
        }
      }
      falsifiedView = new View(members);
    }
    return falsifiedView;
  }

  @Override
  public void abandonLog(String cause) {
    delegate.abandonLog(cause);
  }

  @Override
  public boolean isCutOff() {
    return delegate.isCutOff();
  }

  @Override
  public @Nullable String findFault() {
    return delegate.findFault();
  }

  @Override
  public void start(Host engine) {
    host = new FilteringHost(engine);
    delegate.start(host);
  }

  @Override
  public void send(long logId, OwnershipMessage message) {
    delegate.send(logId, message);
  }

  @Override
  public void reportUnresponsive(long logId) {
    delegate.reportUnresponsive(logId);
  }

  @Override
  public boolean isSuspected(long logId) {
    return delegate.isSuspected(logId);
  }

  @Override
  public void reportSealed(long logId) {
    delegate.reportSealed(logId);
  }

  @Override
  public void reportRetired(long logId) {
    delegate.reportRetired(logId);
  }

  @Override
  public void countHeldRequest(long keyHash) {
    delegate.countHeldRequest(keyHash);
  }

  @Override
  public void finishJoin() {
    delegate.finishJoin();
  }

  @Override
  public void finishDrain() {
    delegate.finishDrain();
  }

  @Override
  public void startDrain() {
    delegate.startDrain();
  }

  @Override
  public void leave(Runnable onLeft) {
    notified = false;
    delegate.leave(onLeft);
  }

  private final class FilteringHost implements Host {
    private final Host engine;

    FilteringHost(Host engine) {
      this.engine = engine;
    }

    @Override
    public int getEngineCount() {
      return engine.getEngineCount();
    }

    @Override
    public @Nullable FailedCommit findFailedSecondaryCommit() {
      return engine.findFailedSecondaryCommit();
    }

    @Override
    public void openLog(Member member, Runnable onOpen) {
      self = member;
      trueView = null;
      engine.openLog(member, onOpen);
    }

    @Override
    public void onViewChanged(View view) {
      notified = true;
      engine.onViewChanged(getView());
    }

    @Override
    public void commitRoot(Runnable onSaved) {
      engine.commitRoot(onSaved);
    }

    @Override
    public void onReadyForRequests() {
      engine.onReadyForRequests();
    }

    @Override
    public void closeLog() {
      engine.closeLog();
    }

    @Override
    public long getCommitStallNanos() {
      return engine.getCommitStallNanos();
    }

    @Override
    public void closeAttachment(AttachmentId attachment) {
      engine.closeAttachment(attachment);
    }

    @Override
    public void fenceAttachment(
        Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback) {
      engine.fenceAttachment(root, store, isUrgent, callback);
    }

    @Override
    public boolean hasReceivedRequest() {
      return engine.hasReceivedRequest();
    }

    @Override
    public void setReachability(Reachability reachability) {
      engine.setReachability(reachability);
    }

    @Override
    public void onMessage(long senderLogId, OwnershipMessage message) {
      engine.onMessage(senderLogId, message);
    }

    @Override
    public void onMessagesLost(long logId) {
      engine.onMessagesLost(logId);
    }

    @Override
    public void onFatalError(String reason) {
      engine.onFatalError(reason);
    }
  }
}
