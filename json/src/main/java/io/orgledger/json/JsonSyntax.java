package io.orgledger.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.value.InvalidInputException;
import java.io.IOException;

/** The parser settings and limits that all request bodies and imported lines share. */
public final class JsonSyntax {
  public static final int MAX_NESTING_DEPTH = 64;
  public static final int MAX_TOKEN_COUNT = 1_000_000;

  private JsonSyntax() {}

  /** Returns a new factory. A long-running process uses {@link JsonParsers}. */
  public static JsonFactory newFactory(int maxNumberLength) {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(MAX_NESTING_DEPTH)
                .maxNumberLength(maxNumberLength)
                .maxTokenCount(MAX_TOKEN_COUNT)
                .build())
        .build();
  }

  /** Returns the message without the names of Jackson's settings, which mean nothing to a user. */
  public static String getReason(JsonProcessingException syntaxError) {
    return syntaxError.getOriginalMessage()
        .split(", from `| \\(start marker|: enable `| \\(not recognized")[0];
  }

  /** Converts a parser's failure to an error whose message is for the author of the input. */
  public static RejectedException toInputError(IOException failure) {
    if (!(failure instanceof JsonProcessingException syntaxError)) {
      return new InvalidInputException("the body is not JSON in UTF-8: " + failure.getMessage());
    }
    String reason = getReason(syntaxError);
    if (failure instanceof StreamConstraintsException) {
      return new JsonLimitException(reason + ")");
    }
    JsonLocation location = syntaxError.getLocation();
    String position =
        location == null
            ? ""
            : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
    return new InvalidInputException("the body is not valid JSON" + position + ": " + reason);
  }
}
