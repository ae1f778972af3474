package io.orgledger.testkit.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageCodec;
import io.orgledger.internal.proto.PageFrame;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Recognizes pages of request ids by their bytes, without the head that references them. */
public final class IdPages {
  private IdPages() {}

  public static boolean isIdPage(ByteString body) {
    return findAddress(body) != null;
  }

  static boolean isIdPageWithoutResults(ByteString body) throws CorruptObjectException {
    PageAddress address = findAddress(body);
    return address != null
        && ((IdRecords) PageCodec.decode(address, body)).findFirstResultVersion() == Long.MAX_VALUE;
  }

  /** An id page begins with a frame that has its page id and its filter. */
  private static @Nullable PageAddress findAddress(ByteString body) {
    CodedInputStream input = body.newCodedInput();
    try {
      input.skipRawBytes(ObjectFormat.HEADER_BYTES);
      input.readTag();
      long pageId = input.readFixed64();
      if (WireFormat.getTagFieldNumber(input.readTag()) != PageFrame.FILTER_FIELD_NUMBER) {
        return null;
      }
      input.skipRawBytes(input.readRawVarint32());
      return new PageAddress(
          "", 0, pageId, PageAddress.Kind.ID_PAGE, 0, 0, input.getTotalBytesRead());
    } catch (IOException otherObject) {
      return null;
    }
  }
}
