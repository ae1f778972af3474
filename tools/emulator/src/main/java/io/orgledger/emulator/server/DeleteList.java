package io.orgledger.emulator.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.orgledger.emulator.storage.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** The body of a DeleteObjects request. */
record DeleteList(List<Target> targets, boolean quiet) {
  private static final int MAX_TARGET_COUNT = 1000;

  record Target(String name, @Nullable String etag) {}

  static DeleteList parse(S3Request request, ByteBuf payload) {
    if (!PayloadDecoder.hasChecksum(request)) {
      throw new S3Exception(
          S3Error.INVALID_REQUEST, "DeleteObjects requires Content-MD5 or x-amz-checksum-*");
    }
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try {
      return readDocument(
          factory.createXMLStreamReader(new ByteBufInputStream(payload.duplicate())));
    } catch (XMLStreamException e) {
      throw new S3Exception(
          S3Error.MALFORMED_XML, ObjectNames.fromText(String.valueOf(e.getMessage())));
    }
  }

  private static DeleteList readDocument(XMLStreamReader reader) throws XMLStreamException {
    List<Target> targets = new ArrayList<>();
    boolean quiet = false;
    String name = "";
    String etag = null;
    while (reader.hasNext() && targets.size() <= MAX_TARGET_COUNT) {
      reader.next();
      if (reader.isStartElement()) {
        switch (reader.getLocalName()) {
          case "Key" -> name = ObjectNames.fromText(reader.getElementText());
          case "ETag" -> etag = reader.getElementText();
          case "Quiet" -> quiet = Boolean.parseBoolean(reader.getElementText().strip());
          default -> {}
        }
      } else if (reader.isEndElement() && reader.getLocalName().equals("Object")) {
        if (name.isEmpty()) {
          throw new XMLStreamException("Object " + targets.size() + " has no Key");
        }
        targets.add(new Target(name, etag));
        name = "";
        etag = null;
      }
    }
    if (targets.isEmpty() || targets.size() > MAX_TARGET_COUNT) {
      throw new XMLStreamException("DeleteObjects takes 1 to " + MAX_TARGET_COUNT + " keys");
    }
    return new DeleteList(targets, quiet);
  }

  List<String> getNames() {
    return targets.stream().map(Target::name).toList();
  }
}
