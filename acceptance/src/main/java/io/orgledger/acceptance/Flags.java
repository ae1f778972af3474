package io.orgledger.acceptance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Command line flags of the form {@code --name value}. */
final class Flags {
  private final Map<String, String> values = new HashMap<>();

  Flags(List<String> arguments, List<String> knownNames) {
    for (int index = 0; index < arguments.size(); index += 2) {
      String name = arguments.get(index);
      if (!knownNames.contains(name)) {
        throw new UsageException("unknown flag " + name + "; expected one of " + knownNames);
      }
      if (index + 1 == arguments.size()) {
        throw new UsageException(name + " needs a value");
      }
      values.put(name, arguments.get(index + 1));
    }
  }

  String requireText(String name) {
    String value = values.get(name);
    if (value == null) {
      throw new UsageException(name + " is required");
    }
    return value;
  }

  String getText(String name, String defaultValue) {
    return Objects.requireNonNullElse(values.get(name), defaultValue);
  }

  int getInteger(String name, int defaultValue, int minimum) {
    String text = getText(name, Integer.toString(defaultValue));
    if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < minimum) {
      throw new UsageException(
          name + " must be an integer of at least " + minimum + ", got " + text);
    }
    return Integer.parseInt(text);
  }

  static final class UsageException extends RuntimeException {
    UsageException(String message) {
      super(message);
    }
  }
}
