package io.orgledger.internal.s3;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An S3 response document, flattened to the texts of its leaf elements by element name. */
record S3Xml(String rootName, Map<String, List<String>> textsByName) {
  private static final S3Xml MALFORMED = new S3Xml("", Map.of());

  /** Parses {@code body}. Anything but well-formed XML has an empty root name and no elements. */
  static S3Xml parseDocument(ByteString body) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    Map<String, List<String>> textsByName = new HashMap<>();
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(body.newInput());
      reader.nextTag();
      String rootName = reader.getLocalName();
      StringBuilder text = new StringBuilder();
      while (reader.hasNext()) {
        int event = reader.next();
        if (event == XMLStreamConstants.START_ELEMENT) {
          text.setLength(0);
        } else if (event == XMLStreamConstants.CHARACTERS) {
          text.append(reader.getText());
        } else if (event == XMLStreamConstants.END_ELEMENT) {
          textsByName
              .computeIfAbsent(reader.getLocalName(), unused -> new ArrayList<>())
              .add(text.toString());
        }
      }
      return new S3Xml(rootName, textsByName);
    } catch (XMLStreamException e) {
      return MALFORMED;
    }
  }

  /** Returns the body of a DeleteObjects request whose response lists only failures. */
  static ByteString encodeDeleteRequest(List<String> keys) {
    StringBuilder xml =
        new StringBuilder(
            "<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"><Quiet>true</Quiet>");
    for (String key : keys) {
      String escaped = key.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
      xml.append("<Object><Key>").append(escaped).append("</Key></Object>");
    }
    return ByteString.copyFromUtf8(xml.append("</Delete>").toString());
  }

  List<String> getTexts(String elementName) {
    return textsByName.getOrDefault(elementName, List.of());
  }

  /** Returns the text of the first such element, or an empty string. */
  String getText(String elementName) {
    List<String> texts = getTexts(elementName);
    return texts.isEmpty() ? "" : texts.get(0);
  }
}
