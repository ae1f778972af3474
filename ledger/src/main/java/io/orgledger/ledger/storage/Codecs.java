package io.orgledger.ledger.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.orgledger.api.Codec;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;

/** The codecs of the messages in {@code ledger.proto} that are stored or shared. */
public final class Codecs {
  public static final Codec<Invoice> INVOICE = of(Invoice::parseFrom);
  public static final Codec<Job> JOB = of(Job::parseFrom);
  public static final Codec<ApplicationEntry> APPLICATION_ENTRY = of(ApplicationEntry::parseFrom);
  public static final Codec<PageRequest> PAGE_REQUEST = of(PageRequest::parseFrom);
  public static final Codec<Page> PAGE = of(Page::parseFrom);

  private Codecs() {}

  /** A message's {@code parseFrom} method. */
  public interface MessageParser<M> {
    M parseMessage(byte[] bytes) throws InvalidProtocolBufferException;
  }

  public static <M extends MessageLite> Codec<M> of(MessageParser<M> parser) {
    return Codec.of(
        MessageLite::toByteArray,
        bytes -> {
          try {
            return parser.parseMessage(bytes);
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("malformed message: " + e.getMessage(), e);
          }
        });
  }
}
