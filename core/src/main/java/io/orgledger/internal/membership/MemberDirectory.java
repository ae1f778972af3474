package io.orgledger.internal.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Barrier;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Throttle;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.TargetPeriod;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.Swapped;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The member and generation objects, through which replicas find each other. */
final class MemberDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberDirectory.class);
  private static final long MIN_LIST_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_LOOKUP_COUNT = 64;

  /** A larger fleet makes as many periodic listings as this one, since each has every member. */
  private static final int FULL_RATE_MEMBER_COUNT = 100;

  private final Scheduler scheduler;
  private final StoreClient storeClient;
  private final MemberTable table;
  private final MembershipSettings settings;
  private final LogSealer sealer;
  private final MemberObjectWriter objects;
  private final Consumer<String> onFatalError;
  private final Throttle listThrottle;
  private final Set<Long> lookupLogIds = new HashSet<>();
  private List<Runnable> listCallbacks = new ArrayList<>();
  private @Nullable String ownGenerationEtag;
  private long ownGeneration;

  MemberDirectory(
      Scheduler scheduler,
      StoreClient storeClient,
      MemberTable table,
      MembershipSettings settings,
      LogSealer sealer,
      Consumer<String> onFatalError) {
    this.scheduler = scheduler;
    this.storeClient = storeClient;
    this.table = table;
    this.settings = settings;
    this.sealer = sealer;
    objects = new MemberObjectWriter(storeClient, settings);
    this.onFatalError = onFatalError;
    listThrottle = new Throttle(scheduler, MIN_LIST_INTERVAL_NANOS, this::listForCallbacks);
  }

  /** Takes the next generation of the name; after the first, only directly from its own. */
  void takeGeneration(long logId, Consumer<Member> callback) {
    if (ownGenerationEtag != null) {
      swapGeneration(logId, ownGeneration + 1, ownGenerationEtag, callback);
      return;
    }
    String name = ObjectNames.getGenerationName(settings.name());
    storeClient.get(
        GetRequest.of(name),
        result -> {
          if (!(result instanceof Found found)) {
            swapGeneration(logId, 1, null, callback);
            return;
          }
          try {
            MemberRecord previous =
                ObjectFormat.GENERATION.decode(name, found.body(), MemberRecord.parser());
            swapGeneration(logId, previous.getGeneration() + 1, found.etag(), callback);
          } catch (CorruptObjectException e) {
            onFatalError.accept(e.getMessage());
          }
        });
  }

  private void swapGeneration(
      long logId, long generation, @Nullable String etag, Consumer<Member> callback) {
    boolean isLevel3 = storeClient.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3);
    Member member =
        new Member(logId, settings.name(), generation, settings.address(), Member.State.STANDBY)
            .withTargetPeriod(TargetPeriod.ofStart(isLevel3 ? scheduler.getWallMillis() : 0))
            .withAdvertisement(
                isLevel3
                    ? Advertisement.of(settings.weight().configured())
                    : Advertisement.DEFAULT);
    storeClient.compareAndSwap(
        ObjectNames.getGenerationName(settings.name()),
        ObjectFormat.GENERATION.encode(objects.createRecord(member)),
        etag,
        0,
        result -> {
          if (result instanceof Swapped swapped) {
            ownGenerationEtag = swapped.etag();
            ownGeneration = generation;
            callback.accept(member);
          } else if (ownGenerationEtag == null) {
            takeGeneration(logId, callback);
          } else {
            onFatalError.accept(describeSupersession());
          }
        });
  }

  /** Returns whether {@code member} belongs to a later process with this replica's name. */
  boolean isSuccessor(Member member) {
    return ownGenerationEtag != null
        && member.generation() > ownGeneration
        && member.name().equals(settings.name());
  }

  String describeSupersession() {
    return "replica name \""
        + settings.name()
        + "\" is superseded: another process has taken a generation after "
        + ownGeneration
        + "; every running replica needs its own name";
  }

  /** Stores an object for each log of {@code primary}, so that a listing has every open log. */
  void putMember(Member primary, Runnable onStored) {
    // A listing with a secondary log, but without its primary, would take that log for ended.
    objects.putMember(
        primary,
        () -> {
          List<Long> secondaryIds = LogIds.listSecondaryIds(primary.logId());
          var barrier = new Barrier(onStored);
          secondaryIds.forEach(
              logId -> objects.putMember(primary.withLogId(logId), barrier.addTask()));
          barrier.finishAdding();
        });
  }

  /** Deletes the member object; if its name is not known, a later listing does. */
  void deleteMember(Member member) {
    if (!member.name().isEmpty()) {
      storeClient.deleteGarbage(List.of(MemberCodec.getObjectName(member)));
    }
  }

  /** Lists the members at jittered intervals, which repairs whatever gossip has missed. */
  void scheduleListing() {
    long meanNanos = settings.listIntervalNanos();
    scheduler.schedule(
        meanNanos / 2 + scheduler.getRandom().nextLong(meanNanos),
        () -> {
          int memberCount = table.getRing().size();
          if (memberCount <= FULL_RATE_MEMBER_COUNT
              || scheduler.getRandom().nextInt(memberCount) < FULL_RATE_MEMBER_COUNT) {
            listMembers(this::scheduleListing);
          } else {
            scheduleListing();
          }
        });
  }

  /** Merges a listing that starts after this call into the table. */
  void listMembers(Runnable onListed) {
    Set<Long> unlistedLogIds = new LinkedHashSet<>();
    table.getMembers().forEach(member -> unlistedLogIds.add(member.logId()));
    storeClient.listAll(
        ObjectNames.MEMBER_PREFIX,
        names -> {
          if (names.contains(ObjectNames.JOIN_FENCE)) {
            // Safety rule 56. A join ends here, before its log opens.
            onFatalError.accept("a promoted standby has replaced this cluster");
            return;
          }
          List<String> retiredNames = new ArrayList<>();
          for (String name : names) {
            try {
              Member listed = MemberCodec.parseObjectName(name);
              unlistedLogIds.remove(listed.logId());
              Member known = table.findMember(listed.logId());
              if (known != null && known.state() == Member.State.RETIRED) {
                retiredNames.add(name);
              } else {
                table.merge(listed, MemberTable.Source.LISTING);
              }
            } catch (CorruptObjectException e) {
              LOGGER.error("ignoring a member object: {}", e.getMessage());
            }
          }
          storeClient.deleteGarbage(retiredNames);
          confirmRetirements(unlistedLogIds.iterator());
          onListed.run();
        });
  }

  /** Enters a log that a head or a challenge names into the table. Cheap to repeat. */
  void lookUpLog(long logId, @Nullable Member identity) {
    if (lookupLogIds.size() >= MAX_LOOKUP_COUNT || !lookupLogIds.add(logId)) {
      return;
    }
    sealer.readRoot(
        logId,
        null,
        status -> {
          if (identity != null) {
            lookupLogIds.remove(logId);
            table.merge(identity, MemberTable.Source.LISTING);
          } else if (status instanceof LogSealer.Open) {
            listCallbacks.add(() -> finishLookup(logId));
            listThrottle.requestRun();
          } else {
            lookupLogIds.remove(logId);
          }
        });
  }

  private void finishLookup(long logId) {
    lookupLogIds.remove(logId);
    if (table.findMember(logId) == null) {
      // The member object is missing. As a live member the log gets monitors, which seal it.
      table.advanceState(logId, Member.State.LEAVING);
    }
  }

  private void listForCallbacks() {
    List<Runnable> callbacks = listCallbacks;
    listCallbacks = new ArrayList<>();
    listMembers(() -> callbacks.forEach(Runnable::run));
  }

  private void confirmRetirements(Iterator<Long> logIds) {
    if (!logIds.hasNext()) {
      return;
    }
    long logId = logIds.next();
    sealer.readRoot(
        logId,
        null,
        status -> {
          if (status instanceof LogSealer.Ended ended && ended.retired()) {
            table.advanceState(logId, Member.State.RETIRED);
          }
          confirmRetirements(logIds);
        });
  }
}
