package io.orgledger.internal.tcp;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.orgledger.api.Limits;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.TargetPeriod;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.ClientView;
import java.io.IOException;
import java.util.List;

/** The limits and encodings that the Java client and its server share. */
public final class ClientProtocol {
  /** The error code of a request that the client's token does not permit. */
  public static final String FORBIDDEN = "forbidden";

  /** A frame is sent once it has this many requests or responses. */
  public static final int MAX_BATCH_COUNT = 1_024;

  /** A frame is sent once its requests or responses have this size. */
  public static final int MAX_BATCH_BYTES = 256 << 10;

  /** Holds a full batch and the largest request. */
  static final int MAX_CLIENT_FRAME_BYTES = Limits.MAX_INPUT_BYTES + 2 * MAX_BATCH_BYTES;

  private static final Parser<ClientFrame> FRAME_PARSER =
      DiscardUnknownFieldsParser.wrap(ClientFrame.parser());

  private ClientProtocol() {}

  /** Omits the members whose state this release does not know. */
  public static List<Member> decodeView(ClientView view) {
    return view.getMembersList().stream()
        .filter(
            entry -> Integer.compareUnsigned(entry.getState(), Member.State.values().length) < 0)
        .map(
            entry ->
                new Member(
                        entry.getLogId(),
                        entry.getName(),
                        entry.getGeneration(),
                        entry.getAddress(),
                        Member.State.values()[entry.getState()])
                    .withTargetPeriod(
                        new TargetPeriod(
                            entry.getPredecessorEndMillis(),
                            entry.getStartMillis(),
                            entry.getEndMillis()))
                    .withAdvertisement(MemberCodec.fromRecord(entry.getAdvertisement())))
        .toList();
  }

  static ClientView encodeView(View view) {
    ClientView.Builder builder = ClientView.newBuilder();
    for (Member member : view.getMembers()) {
      ClientView.Entry.Builder entry = ClientView.Entry.newBuilder();
      if (member.advertisement().revision() != 0) {
        entry.setAdvertisement(MemberCodec.toRecord(member.advertisement()));
      }
      builder.addMembers(
          entry
              .setLogId(member.logId())
              .setName(member.name())
              .setGeneration(member.generation())
              .setAddress(member.address())
              .setPredecessorEndMillis(member.targetPeriod().predecessorEndMillis())
              .setStartMillis(member.targetPeriod().startMillis())
              .setEndMillis(member.targetPeriod().endMillis())
              .setState(member.state().ordinal()));
    }
    return builder.build();
  }

  static ClientFrame decodeClientFrame(byte[] bytes) throws IOException {
    // Count before parsing: two bytes on the wire can become a Request of 80 bytes on the heap.
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    int requestCount = 0;
    int hintCount = 0;
    for (int tag = input.readTag(); tag != 0 && input.skipField(tag); tag = input.readTag()) {
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      requestCount += fieldNumber == ClientFrame.REQUESTS_FIELD_NUMBER ? 1 : 0;
      hintCount += fieldNumber == ClientFrame.PREFETCH_HINTS_FIELD_NUMBER ? 1 : 0;
      if (Math.max(requestCount, hintCount) > MAX_BATCH_COUNT) {
        throw new IOException("a frame has more than " + MAX_BATCH_COUNT + " requests or hints");
      }
    }
    ClientFrame frame = FRAME_PARSER.parseFrom(bytes);
    if (frame.getAttemptIdsCount() != requestCount
        || frame.getTimeoutsMillisCount() != requestCount) {
      throw new IOException("attempt_ids, timeouts_millis and requests differ in length");
    }
    return frame;
  }
}
