package io.orgledger.internal.http;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** A store's response document, flattened to the texts of its leaf elements by element name. */
public record XmlDocument(String rootName, Map<String, List<String>> textsByName) {
  private static final XmlDocument MALFORMED = new XmlDocument("", Map.of());

  /** Parses {@code body}. Anything but well-formed XML has an empty root name and no elements. */
  public static XmlDocument parseDocument(ByteString body) {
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
      return new XmlDocument(rootName, textsByName);
    } catch (XMLStreamException e) {
      return MALFORMED;
    }
  }

  public List<String> getTexts(String elementName) {
    return textsByName.getOrDefault(elementName, List.of());
  }

  /** Returns the text of the first such element, or an empty string. */
  public String getText(String elementName) {
    List<String> texts = getTexts(elementName);
    return texts.isEmpty() ? "" : texts.get(0);
  }
}
