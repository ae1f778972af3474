package io.orgledger.server.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes the tokens of a value as compact JSON while its caller reads them. One instance serves all
 * events of a batch, since the setup of a generator takes longer than the copy of a small value.
 */
final class CopyingParser extends JsonParserDelegate {
  /** An unpaired surrogate survives only as an escape. */
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator((String) null)
          .build();

  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private final JsonGenerator generator = FACTORY.createGenerator(text);
  private boolean isNull;

  CopyingParser(JsonParser parser) throws IOException {
    super(parser);
  }

  /** The current token must start the value. */
  void beginCopy() throws IOException {
    text.reset();
    isNull = delegate.hasToken(JsonToken.VALUE_NULL);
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
    generator.flush();
    // The text is ASCII, which this charset decodes without a check.
    return isNull ? "" : text.toString(ISO_8859_1);
  }

  /** Returns the generator's buffers to their pool. The underlying parser stays open. */
  @Override
  public void close() throws IOException {
    generator.close();
  }
}
