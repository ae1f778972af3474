package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.WriteResult;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.tcp.Connection;
import io.orgledger.internal.tcp.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends damaged frames to a replica's client port, over authenticated connections. */
class ClientFrameFuzzTest {
  private static final int FRAMES_PER_CONNECTION = 10;
  private static final long LAST_ATTEMPT_ID = 0x1234_5678_9abc_def0L;

  @Test
  void answersOrClosesEachConnectionAndKeepsServing(@TempDir Path directory) throws Exception {
    List<Request> samples = new ArrayList<>(GoldenLedger.listBillingWrites("org"));
    samples.addAll(GoldenLedger.listUsageWrites("org").subList(0, 3));
    samples.addAll(GoldenLedger.listQueries("org"));
    try (Emulator emulator =
            Emulator.start(new EmulatorOptions(directory, "ledger").setThreadCount(1));
        EventLoop loop = new EventLoop(Throwable::printStackTrace, false);
        Replica replica =
            Replica.newBuilder()
                .setStore(
                    StoreLocation.newBuilder()
                        .addUrl("s3://ledger")
                        .addEndpoint(emulator.getEndpoint().toString())
                        .build())
                .addApplication(GoldenBucket.APPLICATION)
                .build()) {
      replica.start();
      Transport transport = new Transport(loop, ByteString.EMPTY, null);
      List<Boolean> answered = new ArrayList<>();

      Mutator.runSeeds(
          100,
          mutator -> {
            List<MessageLite> frames = new ArrayList<>();
            for (int count = 0; count < FRAMES_PER_CONNECTION; count++) {
              frames.add(mutateFrame(createFrame(count, mutator.selectElement(samples)), mutator));
            }
            frames.add(createFrame(LAST_ATTEMPT_ID, Request.getDefaultInstance()));
            answered.add(sendFrames(loop, transport, replica.getAddress(), frames));
          });

      assertThat(answered).contains(true, false);
      assertThat(
              replica
                  .submit(GoldenBucket.createWrite("key", 2), GoldenBucket.TIMEOUT)
                  .get()
                  .status())
          .isEqualTo(WriteResult.Status.SAVED);
    }
  }

  private static ClientFrame createFrame(long attemptId, Request request) {
    return ClientFrame.newBuilder()
        .addAttemptIds(attemptId)
        .addTimeoutsMillis(1000)
        .addRequests(request)
        .build();
  }

  private static MessageLite mutateFrame(ClientFrame frame, Mutator mutator) {
    try {
      return switch (mutator.random.nextInt(8)) {
        case 0 -> UnknownFieldSet.parseFrom(mutator.mutateBytes(frame.toByteString()));
        case 1 -> mutator.mutateMessage(frame);
        default ->
            frame.toBuilder().setRequests(0, mutator.mutateMessage(frame.getRequests(0))).build();
      };
    } catch (InvalidProtocolBufferException notSendable) {
      return frame;
    }
  }

  /** Returns true when the last frame is answered, and false if the connection closes first. */
  private static boolean sendFrames(
      EventLoop loop, Transport transport, String address, List<MessageLite> frames) {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    Connection<ReplicaFrame> connection =
        transport.connect(
            address,
            new Connection.Listener<>() {
              @Override
              public ReplicaFrame decodeFrame(byte[] frame) throws IOException {
                return ReplicaFrame.parseFrom(frame);
              }

              @Override
              public void onMessage(ReplicaFrame frame) {
                if (frame.getAttemptIdsList().contains(LAST_ATTEMPT_ID)) {
                  answered.complete(true);
                }
              }

              @Override
              public void onClosed(Connection.CloseCause cause, String reason) {
                answered.complete(false);
              }
            });
    loop.execute(() -> frames.forEach(connection::send));
    boolean result = answered.orTimeout(30, TimeUnit.SECONDS).join();
    connection.close("all frames are sent");
    return result;
  }
}
