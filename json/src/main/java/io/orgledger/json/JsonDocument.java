package io.orgledger.json;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.value.InvalidInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One parsed JSON value, as arrays that are indexed by node. A node is a value or a member's name,
 * and the node after a name is its value. A million nodes take 16 MB in a few arrays, where a tree
 * takes about 100 MB in objects that every young collection copies.
 */
final class JsonDocument {
  static final int ROOT = 0;
  static final int ABSENT = -1;

  private static final JsonToken[] TOKENS = JsonToken.values();
  private static final int INITIAL_CAPACITY = 32;

  /** The texts of all names and scalars, in order. */
  private final StringBuilder texts;

  private byte[] tokenOrdinals = new byte[INITIAL_CAPACITY];

  // A node's range of texts, or of children if it is a container.
  private int[] starts = new int[INITIAL_CAPACITY];
  private int[] ends = new int[INITIAL_CAPACITY];
  private int nodeCount;

  /** The elements of each array, and the sorted names of each object. */
  private int[] children = new int[INITIAL_CAPACITY];

  private int childCount;

  private final long maxCanonicalLength;
  private final BitSet countedNodes = new BitSet();
  private long canonicalLength;

  /** Consumes the value at the current token of {@code parser}. */
  JsonDocument(JsonParser parser, int inputLength) throws IOException {
    texts = new StringBuilder(inputLength);
    // A line of an import may be longer than any request.
    maxCanonicalLength =
        inputLength > Limits.MAX_INPUT_BYTES ? 2L * inputLength : Limits.MAX_INPUT_BYTES;
    readNode(parser);
  }

  JsonToken getToken(int node) {
    return TOKENS[tokenOrdinals[node]];
  }

  /** Returns the text of a name or scalar; empty for a container. */
  String getText(int node) {
    return getToken(node).isStructStart() ? "" : texts.substring(starts[node], ends[node]);
  }

  /** Bounds the sum of the values' canonical texts, in which a number may grow tenfold. */
  void countCanonicalText(int node, int length) {
    canonicalLength += countedNodes.get(node) ? 0 : length;
    countedNodes.set(node);
    if (canonicalLength > maxCanonicalLength) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "the JSON values may have at most "
              + maxCanonicalLength
              + " bytes in total with their numbers written out");
    }
  }

  int getChildCount(int container) {
    return ends[container] - starts[container];
  }

  /** Returns an array's element, or an object's name in the order of {@link String#compareTo}. */
  int getChild(int container, int index) {
    return children[starts[container] + index];
  }

  /** Returns the value of the member {@code name}, or {@link #ABSENT}. */
  int findMember(int object, String name) {
    int low = starts[object];
    int high = ends[object];
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compareName(children[middle], name, 0, name.length());
      if (order == 0) {
        return children[middle] + 1;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ABSENT;
  }

  private int readNode(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    int node = addNode(token);
    if (token.isStructStart()) {
      readChildren(parser, node, token == JsonToken.START_OBJECT);
    } else {
      starts[node] = texts.length();
      ends[node] = texts.append(readText(parser, token)).length();
    }
    return node;
  }

  private static String readText(JsonParser parser, JsonToken token) throws IOException {
    String text = parser.getText();
    if (token == JsonToken.VALUE_NUMBER_FLOAT && !isShortestFraction(text)) {
      BigDecimal number = parser.getDecimalValue().stripTrailingZeros();
      // BigDecimal can format such an exponent, but cannot parse it.
      if (number.precision() - 1L - number.scale() > Integer.MAX_VALUE) {
        throw new ArithmeticException("the exponent of " + number + " exceeds 32 bits");
      }
      return number.toString();
    }
    return token == JsonToken.VALUE_NUMBER_INT && text.equals("-0") ? "0" : text;
  }

  /** Returns whether {@link BigDecimal} would spell the JSON fraction {@code text} as it is. */
  private static boolean isShortestFraction(String text) {
    return text.indexOf('e') < 0
        && text.indexOf('E') < 0
        && !text.endsWith("0")
        && !text.startsWith("0.000000", text.startsWith("-") ? 1 : 0);
  }

  private void readChildren(JsonParser parser, int container, boolean isObject) throws IOException {
    int[] nodes = new int[4];
    int count = 0;
    while (!parser.nextToken().isStructEnd()) {
      nodes = ensureLength(nodes, count + 1);
      nodes[count++] = readNode(parser);
      if (isObject) {
        parser.nextToken();
        readNode(parser);
      }
    }
    if (isObject && count > 1) {
      sortNames(parser, nodes, count);
    }
    children = ensureLength(children, childCount + count);
    System.arraycopy(nodes, 0, children, childCount, count);
    starts[container] = childCount;
    childCount += count;
    ends[container] = childCount;
  }

  private void sortNames(JsonParser parser, int[] names, int count) throws JsonParseException {
    Integer[] sorted = new Integer[count];
    Arrays.setAll(sorted, index -> names[index]);
    Arrays.sort(sorted, this::compareNames);
    for (int index = 0; index < count; index++) {
      names[index] = sorted[index];
      if (index > 0 && compareNames(names[index - 1], names[index]) == 0) {
        throw new JsonParseException(
            parser,
            "Duplicate field "
                + InvalidInputException.quoteText(getText(names[index]))
                + " in the object that ends here");
      }
    }
  }

  private int compareNames(int left, int right) {
    return compareName(left, texts, starts[right], ends[right]);
  }

  private int compareName(int name, CharSequence other, int otherStart, int otherEnd) {
    int length = ends[name] - starts[name];
    int otherLength = otherEnd - otherStart;
    for (int offset = 0; offset < Math.min(length, otherLength); offset++) {
      int order = texts.charAt(starts[name] + offset) - other.charAt(otherStart + offset);
      if (order != 0) {
        return order;
      }
    }
    return length - otherLength;
  }

  @SuppressWarnings("EnumOrdinal") // A reference for each node would be scanned by the collector.
  private int addNode(JsonToken token) {
    if (nodeCount == starts.length) {
      starts = ensureLength(starts, nodeCount + 1);
      ends = Arrays.copyOf(ends, starts.length);
      tokenOrdinals = Arrays.copyOf(tokenOrdinals, starts.length);
    }
    tokenOrdinals[nodeCount] = (byte) token.ordinal();
    return nodeCount++;
  }

  private static int[] ensureLength(int[] values, int length) {
    return length <= values.length
        ? values
        : Arrays.copyOf(values, Math.max(length, 2 * values.length));
  }
}
