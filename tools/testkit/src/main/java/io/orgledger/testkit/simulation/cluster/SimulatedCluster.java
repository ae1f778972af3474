package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.api.Application;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Outbox;
import io.orgledger.api.RequestId;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SlotScan;
import io.orgledger.internal.stream.SlotStore;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.ClockAudit;
import io.orgledger.testkit.simulation.model.ErasureCheck;
import io.orgledger.testkit.simulation.model.ReferenceModel;
import io.orgledger.testkit.simulation.model.SimulatedApplication;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicas, clients and checkers of one simulation. Every response, store read, delivery and
 * accepted put is checked as it happens, and a violation ends the run with an exception.
 */
public final class SimulatedCluster {
  /** The address of the process that does store reads. */
  public static final String READER_ADDRESS = "reader";

  public static final String JAVA_CLIENT_ADDRESS = "java-client";

  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(2);

  private final SimulatedWorld world;
  private final ClusterSettings settings;
  private final StoreAudit audit;
  private final ReferenceModel model;
  private final ErasureCheck erasures;
  private final SimulatedApplication application;
  private final BlockingCommands blockingCommands;
  private final SimulatedProcess readerProcess;
  private final SimulatedReader reader;
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private Application otherDefinitions = Application.newBuilder().build();
  private @Nullable Supplier<Machine> machineSampler;
  private UnaryOperator<ClusterSettings> replicaSettings = UnaryOperator.identity();
  private Supplier<SimulatedRelease> releaseSampler = () -> SimulatedRelease.HOLDING;
  private IntSupplier engineCountSampler = () -> 1;
  private Consumer<SimulatedReplica> startListener = replica -> {};
  private @Nullable SimulatedClient javaClient;
  private double javaClientShare;
  private double deliveryFailureProbability;
  private boolean damageAllowed;
  private final List<ClockStep> clockSteps = new ArrayList<>();
  private long nextActionId = 1;
  private long nextAttemptId = 1;

  /** A write that can be submitted any number of times. */
  public record ClientWrite(String key, RequestId requestId, Action action) {}

  private record ClockStep(long nanos, long latestClockMillis) {}

  public SimulatedCluster(SimulatedWorld world, ClusterSettings settings) {
    this.world = world;
    this.settings = settings;
    audit =
        new StoreAudit(
            world.getStore().getObjects(),
            world.getFeatureLevels()::getLevel,
            /* observesOffers= */ true);
    world
        .getNetwork()
        .addSendObserver(
            message -> message.getOwnership().getOffersList().forEach(audit::auditOffer));
    world.getStore().addObserver(new AuditObserver(audit));
    model = new ReferenceModel(audit, world.getFeatureLevels());
    erasures = new ErasureCheck(world.getStore().getObjects(), audit, model);
    world.getStore().addObserver(erasures);
    List<SimulatedStore> zonalBuckets = world.getZones().getBuckets();
    for (int index = 0; index < zonalBuckets.size(); index++) {
      SimulatedStore bucket = zonalBuckets.get(index);
      bucket.addObserver(new ZonalAuditObserver(audit, index, bucket));
      erasures.addZonalBucket(bucket);
    }

    blockingCommands = new BlockingCommands(world);
    readerProcess = world.startProcess(READER_ADDRESS);
    application = createApplication(readerProcess);
    reader =
        new SimulatedReader(
            readerProcess, audit, application.createDefinitions(this::deliverMessage));
  }

  public SimulatedWorld getWorld() {
    return world;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public StoreAudit getAudit() {
    return audit;
  }

  public ReferenceModel getModel() {
    return model;
  }

  public ErasureCheck getErasures() {
    return erasures;
  }

  public BlockingCommands getBlockingCommands() {
    return blockingCommands;
  }

  public SimulatedProcess getReaderProcess() {
    return readerProcess;
  }

  /** Makes the replicas that start later also run {@code definitions}, on keys of their own. */
  public void setOtherApplication(Application definitions) {
    otherDefinitions = definitions;
  }

  /** Lets {@code function} change the settings of each replica that starts later. */
  public void setReplicaSettings(UnaryOperator<ClusterSettings> function) {
    replicaSettings = function;
  }

  /** Passes each replica that starts later to {@code listener}, before its first event. */
  public void setStartListener(Consumer<SimulatedReplica> listener) {
    startListener = listener;
  }

  /** Gives each replica that starts later a release from {@code sampler}. */
  public void setReleaseSampler(Supplier<SimulatedRelease> sampler) {
    releaseSampler = sampler;
  }

  /**
   * Gives each replica that starts later, at feature level 3, an engine count from {@code sampler}.
   */
  public void setEngineCountSampler(IntSupplier sampler) {
    engineCountSampler = sampler;
  }

  /** Gives each replica that starts later a cold JVM on a machine from {@code sampler}. */
  public void setMachineSampler(Supplier<Machine> sampler) {
    machineSampler = sampler;
  }

  /**
   * Sends {@code share} of the later requests through the Java client, whichever replica they name.
   */
  public void startJavaClient(String seedAddress, double share) {
    javaClient = new SimulatedClient(world, world.startProcess(JAVA_CLIENT_ADDRESS), seedAddress);
    javaClientShare = share;
  }

  /** Sends the request of {@code sender} to the replica that it names. */
  public Call runWithoutJavaClient(Supplier<Call> sender) {
    double share = javaClientShare;
    javaClientShare = 0;
    Call call = sender.get();
    javaClientShare = share;
    return call;
  }

  public SimulatedReplica startReplica(String name, String address) {
    SimulatedProcess process = world.startProcess(address);
    if (machineSampler != null) {
      process.setColdMachine(machineSampler.get());
    }
    SimulatedReplica replica =
        new SimulatedReplica(
            world,
            name,
            process,
            replicaSettings.apply(settings),
            releaseSampler.get(),
            engineCountSampler.getAsInt(),
            interceptor ->
                Application.newBuilder()
                    .addAll(blockingCommands.createDefinitions(process, interceptor))
                    .addAll(createApplication(process).createDefinitions(this::deliverMessage))
                    .addAll(otherDefinitions)
                    .build());
    replicas.add(replica);
    startListener.accept(replica);
    return replica;
  }

  private SimulatedApplication createApplication(SimulatedProcess process) {
    return new SimulatedApplication(model, new ClockAudit(world, process));
  }

  /** Must follow each step of a clock. */
  public void recordClockStep() {
    for (SimulatedReplica replica : getLiveReplicas()) {
      SimulatedProcess process = replica.getProcess();
      long latestMillis = Math.max(process.getWallMillis(), process.getStore().getClockMillis());
      clockSteps.add(new ClockStep(world.getNanos(), latestMillis));
    }
  }

  /**
   * Returns whether a step up to {@code endNanos} has put the clocks of both a replica and the
   * store before {@code epochMillis}.
   */
  public boolean haveBothClocksPreceded(long epochMillis, long endNanos) {
    return clockSteps.stream()
        .anyMatch(step -> step.nanos() <= endNanos && step.latestClockMillis() < epochMillis);
  }

  /** Returns every replica that was ever started. */
  public List<SimulatedReplica> getAllReplicas() {
    return List.copyOf(replicas);
  }

  /** Returns the replicas whose processes are running or paused. */
  public List<SimulatedReplica> getLiveReplicas() {
    return replicas.stream().filter(replica -> replica.getProcess().isAlive()).toList();
  }

  /** Returns a write with a new id, whose timestamp is the true time if it has one. */
  public ClientWrite createWrite(
      String key, Action.Kind kind, int index, int amount, boolean timestamped) {
    long id = nextActionId++;
    RequestId requestId =
        timestamped
            ? RequestId.of("id-" + id, readerProcess.getWallMillis())
            : RequestId.of("id-" + id);
    return new ClientWrite(key, requestId, new Action(kind, id, 0, index, amount));
  }

  public Call submitWrite(SimulatedReplica replica, ClientWrite write, Duration timeout) {
    Action action = write.action().withAttemptId(nextAttemptId++);
    return submitAction(replica, write, action, model.startWrite(write.key(), action), timeout);
  }

  /** Submits other contents under the request id of the acknowledged write {@code saved}. */
  public Call submitConflict(SimulatedReplica replica, ClientWrite saved, Duration timeout) {
    Action action = new Action(Action.Kind.ERASE, nextActionId++, nextAttemptId++, 0, 0);
    Consumer<Response> checker =
        model.startConflictingWrite(
            saved.key(), action, saved.requestId().timestampMillis() != null);
    return submitAction(replica, saved, action, checker, timeout);
  }

  private Call submitAction(
      SimulatedReplica replica,
      ClientWrite write,
      Action action,
      Consumer<Response> checker,
      Duration timeout) {
    Request request = application.encodeWrite(write.key(), write.requestId(), action);
    return submitRequest(replica, action.toString(), request, timeout, checker);
  }

  /** Submits a request of any application; {@code checker} gets its response, if there is one. */
  public Call submitRequest(
      SimulatedReplica replica,
      String name,
      Request request,
      Duration timeout,
      Consumer<Response> checker) {
    // The client has no read without takeover.
    if (javaClient != null
        && !request.getNoTakeover()
        && world.getRandom().nextDouble() < javaClientShare) {
      Call call =
          new Call(world, name + " of " + request.getKey() + " via the Java client", checker);
      javaClient.submitRequest(request, timeout, call::complete);
      return call;
    }
    Call call =
        new Call(world, name + " of " + request.getKey() + " via " + replica.getAddress(), checker);
    replica.submit(request, timeout, call);
    return call;
  }

  public Call submitRead(SimulatedReplica replica, String key, Duration timeout) {
    return submitRequest(
        replica, "read", application.encodeRead(key), timeout, model.startRead(key));
  }

  public Call submitNoTakeoverRead(SimulatedReplica replica, String key, Duration timeout) {
    Request request = application.encodeRead(key).toBuilder().setNoTakeover(true).build();
    return submitRequest(replica, "read without takeover", request, timeout, model.startRead(key));
  }

  public Call submitStoreRead(String key) {
    long startNanos = world.getNanos();
    Consumer<Response> damageCheck =
        response ->
            check(
                damageAllowed
                    || response.getStatus() == Response.Status.STATUS_READ
                    // Rule 31 can leave a read undecided until the seal. It then times out.
                    || (response.getErrorCode().equals(ErrorCodes.UNAVAILABLE)
                        && hasZonalBucketFailedSince(startNanos))
                    || world.getStore().wasHiddenSince(ObjectNames.getHeadName(key), startNanos),
                "promise 4: key=%s: a store read failed: %s",
                key,
                response.getErrorMessage());
    Call call = new Call(world, "store read of " + key, damageCheck.andThen(model.startRead(key)));
    reader.read(application.encodeRead(key), call);
    return call;
  }

  private boolean hasZonalBucketFailedSince(long startNanos) {
    return world.getZones().getBuckets().stream()
        .anyMatch(bucket -> bucket.hasFailedSince(startNanos));
  }

  /** Lets store reads fail, for tests that damage an object. */
  public void allowDamage() {
    damageAllowed = true;
  }

  /** Sets the share of outbox deliveries that fail or get no answer. */
  public void setDeliveryFailureProbability(double probability) {
    deliveryFailureProbability = probability;
  }

  /** Sends one seal for the log's current root, as a replica with a false suspicion would. */
  public void sendSeal(long logId) {
    sendSeal(logId, /* isUrgent= */ false);
  }

  /** Like {@link #sendSeal(long)}, with the choice between the two forms of a tombstone fence. */
  public void sendSeal(long logId, boolean isUrgent) {
    String name = ObjectNames.getRootName(logId);
    Found stored = world.getStore().getObjects().get(name);
    Root root = audit.getRoot(logId);
    // A replica learns the level from its GET of the root, which this method skips.
    readerProcess.getStore().reportFeatureLevel(world.getFeatureLevels().getLevel());
    if (stored != null && root.hasAttachment()) {
      // Like the single put below, the attempt must not outlast the faults of a run for long.
      long deadlineNanos = world.getNanos() + SEAL_TIMEOUT.toNanos();
      var client =
          new StoreClient(
              readerProcess.getStore(), readerProcess, () -> world.getNanos() < deadlineNanos);
      new SlotStore(client)
          .fenceSlots(
              root,
              isUrgent,
              new SlotScan.Callback(
                  batches ->
                      new RootRegister(client)
                          .sealRoot(
                              new RootRegister.StoredRoot(root, stored.etag()),
                              batches,
                              "",
                              0,
                              result -> {}),
                  damage -> check(damageAllowed, "a fence failed: %s", damage)));
    } else if (stored != null && root.getState() == LogState.LOG_STATE_OPEN) {
      Root sealed = root.toBuilder().setState(LogState.LOG_STATE_SEALED).build();
      readerProcess
          .getStore()
          .put(
              name,
              ObjectFormat.ROOT.encode(sealed, world.getFeatureLevels().getLevel()),
              PutCondition.replacing(stored.etag()),
              result -> {});
    }
  }

  private CompletionStage<Empty> deliverMessage(
      Outbox.Delivery<SimulatedApplication.Message> delivery) {
    // The runner would take a violation that is thrown here for a failed delivery.
    world.schedule(0, () -> model.checkDelivery(delivery.key(), delivery.message()));
    CompletableFuture<Empty> answer = new CompletableFuture<>();
    long delayNanos = world.getRandom().nextLong(Duration.ofMillis(200).toNanos());
    if (world.getRandom().nextDouble() >= deliveryFailureProbability) {
      world.schedule(delayNanos, () -> answer.complete(Empty.INSTANCE));
    } else if (world.getRandom().nextBoolean()) {
      world.schedule(delayNanos, () -> answer.completeExceptionally(new IOException("refused")));
    }
    return answer;
  }
}
