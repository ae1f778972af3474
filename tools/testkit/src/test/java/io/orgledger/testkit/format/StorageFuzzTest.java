package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Challenge;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.PageFrame;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages one object of a golden bucket, and then runs fsck and a replica on it. An exception on
 * the protocol thread, a fatal error or an unanswered request fails the test.
 */
@Tag("slow")
class StorageFuzzTest {
  private static final int HEADER_BYTES = 6;
  private static final int TYPE_OFFSET = 5;
  private static final Map<Character, Message> PROTOTYPES =
      Map.of(
          'H', Head.getDefaultInstance(),
          'P', PageFrame.getDefaultInstance(),
          'R', Root.getDefaultInstance(),
          'I', RunIndex.getDefaultInstance(),
          'D', LogRecord.getDefaultInstance(),
          'M', MemberRecord.getDefaultInstance(),
          'G', MemberRecord.getDefaultInstance(),
          'L', Challenge.getDefaultInstance());
  private static final List<String> NAME_PARTS =
      List.of("heads/", "heads/", "pages/", "pages/", "/root", "/run-", "members/", "challenge");

  @Test
  void answersCorrectlyOrReportsCorruptionAfterRandomDamage() {
    List<Request> requests = listGoldenRetries();
    List<Response> expected = runRequests(GoldenBucket.load(1), requests);
    long[] refusalCount = {0};
    Mutator.runSeeds(
        60,
        mutator -> {
          GoldenBucket bucket = GoldenBucket.load(1);
          String name = selectObject(bucket, mutator);
          bucket.putObject(name, mutator.mutateBytes(bucket.objects.get(name).body()));

          List<Response> actual = runRequests(bucket, requests);

          for (int index = 0; index < requests.size(); index++) {
            Response response = actual.get(index);
            if (response.getStatus() == Response.Status.STATUS_DUPLICATE) {
              assertThat(response.getVersion()).isEqualTo(expected.get(index).getVersion());
              assertThat(response.getResult()).isEqualTo(expected.get(index).getResult());
            } else {
              assertThat(response.getErrorMessage()).contains(name);
              refusalCount[0]++;
            }
          }
        });
    assertThat(refusalCount[0]).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1", GoldenLedger.FILE_NAME})
  void keepsServingAfterDamageWithValidChecksum(String fileName) {
    List<Request> requests = new ArrayList<>(listGoldenRetries());
    if (fileName.equals(GoldenLedger.FILE_NAME)) {
      requests.clear();
      for (String org : List.of(GoldenLedger.ORG, GoldenLedger.ERASED_ORG)) {
        requests.addAll(GoldenLedger.listQueries(org));
        requests.addAll(GoldenLedger.listBillingWrites(org));
      }
    }
    String writtenKey = requests.get(0).getKey();
    for (int step = 100; step < 112; step++) {
      requests.add(Messages.encodeWrite(GoldenBucket.createWrite(writtenKey, step)));
    }
    Mutator.runSeeds(
        120,
        mutator -> {
          GoldenBucket bucket = GoldenBucket.load(fileName);
          String name = selectObject(bucket, mutator);
          ByteString body = bucket.objects.get(name).body();
          if (name.startsWith(ObjectNames.MEMBER_PREFIX)) {
            ByteString fields =
                ByteString.copyFromUtf8(name.substring(ObjectNames.MEMBER_PREFIX.length()));
            bucket.putObject(
                ObjectNames.MEMBER_PREFIX + mutator.mutateBytes(fields).toStringUtf8(), body);
          } else {
            bucket.putObject(name, mutateFrame(body, mutator));
          }
          runRequests(bucket, requests);
        });
  }

  private static List<Request> listGoldenRetries() {
    List<Request> requests = new ArrayList<>();
    for (String key : GoldenBucket.KEYS) {
      for (int step : List.of(3, 42, 90)) {
        requests.add(Messages.encodeWrite(GoldenBucket.createWrite(key, step)));
      }
    }
    return requests;
  }

  private static String selectObject(GoldenBucket bucket, Mutator mutator) {
    MemberRecord challenger = MemberRecord.newBuilder().setLogId(7).setName("challenger").build();
    bucket.putObject(
        ObjectNames.CHALLENGE,
        ObjectFormat.CHALLENGE.encode(Challenge.newBuilder().setChallenger(challenger).build()));
    String part = mutator.selectElement(NAME_PARTS);
    return mutator.selectElement(
        bucket.objects.keySet().stream().filter(name -> name.contains(part)).toList());
  }

  private static List<Response> runRequests(GoldenBucket bucket, List<Request> requests) {
    bucket.runFsck(/* collects= */ false);
    SimulatedReplica replica = bucket.startReplica("third", ClusterSettings.TINY);
    // The ledger's job and its next delivery attempt become due.
    replica.getProcess().jumpClock(Duration.ofMinutes(2));
    List<Response> responses =
        requests.stream().map(request -> bucket.submitRequest(replica, request)).toList();
    bucket.world.runFor(Duration.ofSeconds(8));
    assertThat(bucket.submitStep(replica, "undamaged key", 2).getStatus())
        .isEqualTo(Response.Status.STATUS_SAVED);
    return responses;
  }

  /** Changes the payload of one of the object's frames, and recomputes its checksum. */
  private static ByteString mutateFrame(ByteString body, Mutator mutator) {
    List<ByteString> frames = splitFrames(body);
    int index = mutator.random.nextInt(frames.size());
    ByteString frame = frames.get(index);
    ByteString payload = frame.substring(HEADER_BYTES);
    try {
      Message prototype = PROTOTYPES.get((char) frame.byteAt(TYPE_OFFSET));
      payload =
          mutator.random.nextInt(4) == 0
              ? mutator.mutateBytes(payload)
              : mutator
                  .mutateMessage(prototype.getParserForType().parseFrom(payload))
                  .toByteString();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("a golden frame is malformed", e);
    }
    byte[] bytes = frame.substring(0, HEADER_BYTES).concat(payload).toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    ByteBuffer.wrap(bytes).putInt((int) checksum.getValue());
    frames.set(index, ByteString.copyFrom(bytes));
    return ByteString.copyFrom(frames);
  }

  /** Frames have no length field, so each ends at the first offset where its checksum matches. */
  private static List<ByteString> splitFrames(ByteString body) {
    List<ByteString> frames = new ArrayList<>();
    ByteBuffer input = body.asReadOnlyByteBuffer();
    while (input.hasRemaining()) {
      int start = input.position();
      int expectedChecksum = input.getInt();
      CRC32C checksum = new CRC32C();
      do {
        checksum.update(input.get());
      } while ((int) checksum.getValue() != expectedChecksum);
      frames.add(body.substring(start, input.position()));
    }
    return frames;
  }
}
