package io.orgledger.server.webhook;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.orgledger.json.InvoiceJson;
import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonSyntax;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.value.InvalidInputException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Set;

/** Reads the bodies of a provider's answers, in bounded memory. Runs on one event loop. */
final class AnswerReader {
  private static final int MAX_BODY_BYTES = 10 << 20;

  /** The limit of all bodies that are being read, which never refuses a small one. */
  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private static final int SMALL_BODY_BYTES = 64 << 10;
  private static final Set<String> MEMBER_NAMES = Set.of("status", "amount", "currency");

  /** The parser allocates an object for each level, also of a member that it skips. */
  private static final int MAX_NESTING_DEPTH = 100_000;

  /**
   * Numbers are not converted here, so their length costs only linear time. Names keep the default
   * limit, since Jackson retains recent ones in a static cache.
   */
  private static final StreamReadConstraints READ_CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxNumberLength(MAX_BODY_BYTES)
          .maxNestingDepth(MAX_NESTING_DEPTH)
          .build();

  private long bufferedBytes;

  Future<Buffer> readBody(HttpClientResponse response) {
    Buffer body = Buffer.buffer();
    Promise<Buffer> result = Promise.promise();
    response.handler(
        chunk -> {
          if (result.future().isComplete()) {
            return;
          }
          body.appendBuffer(chunk);
          bufferedBytes += chunk.length();
          int limit = bufferedBytes > MAX_BUFFERED_BYTES ? SMALL_BODY_BYTES : MAX_BODY_BYTES;
          if (body.length() > limit) {
            result.fail(
                limit == MAX_BODY_BYTES
                    ? "the body exceeds " + MAX_BODY_BYTES + " bytes"
                    : "the bodies of concurrent answers exceed " + MAX_BUFFERED_BYTES + " bytes");
            response.request().reset();
          }
        });
    response.end().onSuccess(unused -> result.tryComplete(body)).onFailure(result::tryFail);
    return result.future().andThen(unused -> bufferedBytes -= body.length());
  }

  /** Skips the members that are not ours, so that the limits of requests do not apply to them. */
  static CollectionAnswer parseBody(Buffer body) {
    // A shared factory would retain the member names of all answers.
    var factory =
        JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(READ_CONSTRAINTS)
            .build();
    var members = new ByteArrayOutputStream();
    try (JsonParser parser = factory.createParser(maskNonAsciiBytes(body));
        JsonGenerator generator = factory.createGenerator(members)) {
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      generator.writeStartObject();
      while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        JsonToken value = parser.nextToken();
        if (!MEMBER_NAMES.contains(name)) {
          parser.skipChildren();
          continue;
        }
        generator.writeFieldName(name);
        if (value.isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
        if (value.isStructStart()) {
          // No array or object is valid here, and copying its content would convert numbers.
          generator.copyCurrentEvent(parser.skipChildren());
        }
      }
      generator.writeEndObject();
      if (!isObject || parser.nextToken() != null) {
        throw new InvalidInputException("the body must be exactly one JSON object");
      }
    } catch (IOException e) {
      throw JsonSyntax.toInputError(e);
    }
    return InvoiceJson.parseCollectionAnswer(JsonFields.parseObject(members.toByteArray()));
  }

  /** Our members are ASCII, so the others need not be valid UTF-8. Keeps a byte order mark. */
  private static byte[] maskNonAsciiBytes(Buffer body) {
    byte[] bytes = body.getBytes();
    boolean isInObject = false;
    for (int index = 0; index < bytes.length; index++) {
      isInObject |= bytes[index] == '{';
      if (isInObject && bytes[index] < 0) {
        bytes[index] = '?';
      }
    }
    return bytes;
  }
}
