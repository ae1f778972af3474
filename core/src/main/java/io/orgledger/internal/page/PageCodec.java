package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.PageFrame;
import io.orgledger.internal.proto.PageFrame.ContentCase;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;

/** Decodes page objects, and verifies that they are what their address expects. */
public final class PageCodec {
  private PageCodec() {}

  public static Page decode(PageAddress address, ByteString body) throws CorruptObjectException {
    String name = address.getObjectName();
    return switch (address.kind()) {
      case NODE -> {
        Node node = Node.decode(name, openFrame(address, body, ContentCase.NODE).getNode());
        if (node.height() != address.height() || node.items().getCount() == 0) {
          throw new CorruptObjectException(
              name,
              "node has height "
                  + node.height()
                  + " and "
                  + node.items().getCount()
                  + " items, expected height "
                  + address.height());
        }
        yield node;
      }
      case VALUE -> new Page.Value(openFrame(address, body, ContentCase.VALUE).getValue());
      case ID_FILTER -> decodeFilter(address, body);
      case ID_BLOCK ->
          IdBlockCodec.decodeBlock(name, openFrame(address, body, ContentCase.BLOCK).getBlock());
      case ID_PAGE -> decodeIdPage(address, body);
    };
  }

  private static QuotientFilter decodeFilter(PageAddress address, ByteString frame)
      throws CorruptObjectException {
    return QuotientFilter.decode(
        address.getObjectName(), openFrame(address, frame, ContentCase.FILTER).getFilter());
  }

  private static IdRecords decodeIdPage(PageAddress address, ByteString body)
      throws CorruptObjectException {
    String name = address.getObjectName();
    int filterLength = address.length();
    QuotientFilter filter =
        decodeFilter(address, body.substring(0, Math.min(filterLength, body.size())));
    long expectedLength = (long) filterLength + filter.getBlockOffset(filter.getBlockCount());
    if (body.size() != expectedLength) {
      throw new CorruptObjectException(
          name, "id page has " + body.size() + " bytes, expected " + expectedLength);
    }
    IdRecords records = new IdRecords(filter.idCount);
    for (int block = 0; block < filter.getBlockCount(); block++) {
      ByteString frame =
          body.substring(
              filterLength + filter.getBlockOffset(block),
              filterLength + filter.getBlockOffset(block + 1));
      IdBlockCodec.appendBlock(
          name, openFrame(address, frame, ContentCase.BLOCK).getBlock(), records);
    }
    if (!filter.matches(records)) {
      throw new CorruptObjectException(name, "ids are out of order or differ from the filter");
    }
    return records;
  }

  private static PageFrame openFrame(PageAddress address, ByteString bytes, ContentCase content)
      throws CorruptObjectException {
    String name = address.getObjectName();
    PageFrame frame = ObjectFormat.PAGE.decode(name, bytes, PageFrame.parser());
    if (frame.getPageId() != address.pageId() || frame.getContentCase() != content) {
      throw new CorruptObjectException(
          name,
          "frame is the "
              + frame.getContentCase()
              + " of page "
              + Long.toHexString(frame.getPageId())
              + ", expected its own "
              + content);
    }
    return frame;
  }

  public static ByteString encodeFrame(long pageId, PageFrame.Builder content) {
    return ObjectFormat.PAGE.encode(content.setPageId(pageId).build());
  }
}
