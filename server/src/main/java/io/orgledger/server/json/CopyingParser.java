package io.orgledger.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** Writes the tokens of one value as compact JSON while its caller reads them. */
final class CopyingParser extends JsonParserDelegate {
  /** An unpaired surrogate survives only as an escape. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private final StringWriter text = new StringWriter();
  private final JsonGenerator generator;
  private final boolean isNull;

  /** The current token of {@code parser} must start the value. */
  CopyingParser(JsonParser parser) throws IOException {
    super(parser);
    generator = FACTORY.createGenerator(text);
    isNull = parser.hasToken(JsonToken.VALUE_NULL);
    copyToken();
  }

  @Override
  public JsonToken nextToken() throws IOException {
    JsonToken token = delegate.nextToken();
    copyToken();
    return token;
  }

  @Override
  public @Nullable String nextFieldName() throws IOException {
    return nextToken() == JsonToken.FIELD_NAME ? currentName() : null;
  }

  private void copyToken() throws IOException {
    if (delegate.currentToken().isNumeric()) {
      // A conversion would round the number, and take long for one with many digits.
      generator.writeNumber(delegate.getText());
    } else {
      generator.copyCurrentEvent(delegate);
    }
  }

  /** Returns the text of the value, which is empty for null. */
  String finishCopy() throws IOException {
    generator.close();
    return isNull ? "" : text.toString();
  }
}
