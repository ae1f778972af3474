package io.orgledger.ledger.entry;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;

import io.orgledger.api.Change;
import io.orgledger.api.Command;
import io.orgledger.api.Limits;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Addition;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Condition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.TransactionResult;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.UsageChanges;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.JsonFingerprint;
import io.orgledger.ledger.value.JsonTexts;
import io.orgledger.ledger.value.Rejections;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Conditional, atomic changes to the application's entries. */
public final class Transactions {
  /** Checks all conditions, then applies the operations in order; or changes nothing. */
  public static final Command<TransactionRequest, TransactionResult> APPLY =
      newCommand(
          "transaction",
          1,
          Codecs.of(TransactionRequest::parseFrom),
          Codecs.of(TransactionResult::parseFrom),
          Transactions::applyWithoutEvent);

  /**
   * Like {@link #APPLY}, and one operation may be a usage event. A holder of release 0.2.0 lacks
   * this version, so the request is unavailable until the key has a newer one.
   */
  public static final Command<TransactionRequest, TransactionResult> APPLY_WITH_EVENT =
      newCommand(
          APPLY.getName(),
          2,
          APPLY.getInputCodec(),
          APPLY.getResultCodec(),
          Transactions::applyTransaction);

  private static final int MAX_ELEMENT_COUNT = 1000;

  /** The library's limit on a value, less the framing of an entry. */
  private static final int MAX_VALUE_BYTES = Limits.MAX_VALUE_BYTES - 32;

  /** Keeps the leaves of a transaction that only writes below the limit on loaded pages. */
  private static final int MAX_REPLACED_LEAF_COUNT = 256;

  /** Each large value that is not cached costs a store round trip. */
  private static final int MAX_REPLACED_VALUE_COUNT = 8;

  /** A change record keeps no more. */
  private static final int MAX_OLD_VALUE_BYTES = 4 << 20;

  private Transactions() {}

  /** Returns the earliest version of the command that can apply {@code request}. */
  public static Command<TransactionRequest, TransactionResult> selectCommand(
      TransactionRequest request) {
    return hasEvent(request) ? APPLY_WITH_EVENT : APPLY;
  }

  /** Returns the event that {@code change} has saved through {@link #APPLY_WITH_EVENT}, or null. */
  public static @Nullable UsageEvent findSavedEvent(Change change) {
    return UsageChanges.isEventWrite(change, APPLY_WITH_EVENT)
        ? TransactionEvents.findEvent(APPLY_WITH_EVENT.getInputCodec().decode(change.getInput()))
        : null;
  }

  private static boolean hasEvent(TransactionRequest request) {
    return request.getOperationsList().stream().anyMatch(EntryOperation::hasEvent);
  }

  /** Checks everything that does not depend on the organization's state. */
  public static TransactionRequest checkRequest(TransactionRequest request) {
    checkStructure(request);
    checkValues(request);
    return request;
  }

  private static void checkStructure(TransactionRequest request) {
    Rejections.checkLimit(
        "conditions", request.getConditionsCount(), MAX_ELEMENT_COUNT, "elements");
    Rejections.checkLimit(
        "operations", request.getOperationsCount(), MAX_ELEMENT_COUNT, "elements");
    if (request.getOperationsCount() == 0) {
      throw new InvalidInputException("operations must not be empty");
    }
    for (Condition condition : request.getConditionsList()) {
      Identifiers.checkIdentifier("name", condition.getName());
      if (!condition.hasExists() && !condition.hasEqualsJson() && !condition.hasVersion()) {
        throw new InvalidInputException("a condition must have exists, equals or version");
      }
    }
    TransactionEvents.findEvent(request);
    for (EntryOperation operation : request.getOperationsList()) {
      if (!operation.hasEvent()) {
        Identifiers.checkIdentifier("name", operation.getName());
      }
    }
  }

  private static void checkValues(TransactionRequest request) {
    for (EntryOperation operation : request.getOperationsList()) {
      if (operation.hasPutJson()) {
        JsonTexts.checkJson("value", operation.getPutJson());
      }
      // Last, since a message keeps the form that was read last, and all later steps need bytes.
      Rejections.checkLimit("value", operation.getPutJsonBytes().size(), MAX_VALUE_BYTES, "bytes");
    }
  }

  /** Past reads decode only the inputs of version 2, so they would lack an event's properties. */
  private static TransactionResult applyWithoutEvent(
      Transaction transaction, TransactionRequest request) {
    if (hasEvent(request)) {
      throw new InvalidInputException("an event operation requires Transactions.APPLY_WITH_EVENT");
    }
    return applyTransaction(transaction, request);
  }

  private static TransactionResult applyTransaction(
      Transaction transaction, TransactionRequest request) {
    checkStructure(request);
    List<String> replacedNames = listReplacedNames(request);
    transaction.prefetch(listReadNames(request, replacedNames));
    transaction.prefetchValues(
        request.getConditionsList().stream()
            .map(condition -> EntryNames.ofApplicationEntry(condition.getName()))
            .toList());
    RejectedException failure = findFailedCondition(transaction, request.getConditionsList());
    if (failure == null) {
      readOldValues(transaction, replacedNames);
    }
    // After the reads: each page miss repeats the command, and 8 MB take 30 ms to check.
    checkValues(request);
    if (failure != null) {
      throw failure;
    }
    TransactionResult.Builder result = TransactionResult.newBuilder();
    for (EntryOperation operation : request.getOperationsList()) {
      String name = operation.getName();
      String sum = "";
      switch (operation.getTypeCase()) {
        case PUT_JSON -> Entries.putEntry(transaction, name, operation.getPutJsonBytes());
        case DELETE -> transaction.delete(EntryNames.ofApplicationEntry(name));
        case ADD -> sum = applyAddition(transaction, name, operation.getAdd());
        case EVENT -> TransactionEvents.recordEvent(transaction, operation.getEvent());
        case TYPE_NOT_SET -> throw new InvalidInputException("an operation must have a type");
      }
      result.addSums(sum);
    }
    return result.build();
  }

  /** Returns the entries of the first puts and deletes, whose old values a restore needs. */
  private static List<String> listReplacedNames(TransactionRequest request) {
    return request.getOperationsList().stream()
        .filter(operation -> operation.hasPutJson() || operation.hasDelete())
        .limit(MAX_REPLACED_LEAF_COUNT)
        .map(operation -> EntryNames.ofApplicationEntry(operation.getName()))
        .toList();
  }

  /** The change record has the old value of an entry in a loaded leaf, unless that is large. */
  private static void readOldValues(StateView view, List<String> names) {
    long byteCount = 0;
    for (String name : names.subList(0, Math.min(names.size(), MAX_REPLACED_VALUE_COUNT))) {
      byte[] value = byteCount < MAX_OLD_VALUE_BYTES ? view.get(name) : null;
      byteCount += value == null ? 0 : value.length;
    }
  }

  private static List<String> listReadNames(
      TransactionRequest request, List<String> replacedNames) {
    List<String> names = new ArrayList<>(replacedNames);
    for (Condition condition : request.getConditionsList()) {
      names.add(EntryNames.ofApplicationEntry(condition.getName()));
    }
    for (EntryOperation operation : request.getOperationsList()) {
      if (operation.hasAdd()) {
        names.add(EntryNames.ofApplicationEntry(operation.getName()));
      } else if (operation.hasEvent()) {
        names.add(EntryNames.ofMeter(operation.getEvent().getMeter()));
      }
    }
    return names;
  }

  /** Returns the first failed condition. Decodes each entry once, since it may have 8 MiB. */
  private static @Nullable RejectedException findFailedCondition(
      StateView view, List<Condition> conditions) {
    Map<String, List<Integer>> indexesByName = new LinkedHashMap<>();
    for (int index = 0; index < conditions.size(); index++) {
      indexesByName
          .computeIfAbsent(conditions.get(index).getName(), unused -> new ArrayList<>())
          .add(index);
    }

    RejectedException failure = null;
    int failedIndex = conditions.size();
    for (var group : indexesByName.entrySet()) {
      if (group.getValue().get(0) > failedIndex) {
        break;
      }
      ApplicationEntry entry = Entries.findEntry(view, group.getKey());
      Map<String, JsonFingerprint> fingerprints = new HashMap<>();
      for (int index : group.getValue()) {
        if (index < failedIndex && !isSatisfied(conditions.get(index), entry, fingerprints)) {
          String cause =
              entry == null ? "it does not exist" : "it exists, at version " + entry.getVersion();
          failure = newFailure(group.getKey(), "fails conditions[" + index + "]: " + cause);
          failedIndex = index;
        }
      }
    }
    return failure;
  }

  private static boolean isSatisfied(
      Condition condition,
      @Nullable ApplicationEntry entry,
      Map<String, JsonFingerprint> fingerprints) {
    long version = entry == null ? 0 : entry.getVersion();
    // Null is a value, except for an entry that must be absent: a serializer has then written it.
    boolean isUnsetEquals =
        condition.getEqualsJson().equals("null")
            && ((condition.hasExists() && !condition.getExists())
                || (condition.hasVersion() && condition.getVersion() == 0));
    return (!condition.hasExists() || condition.getExists() == (entry != null))
        && (!condition.hasVersion() || condition.getVersion() == version)
        && (!condition.hasEqualsJson()
            || isUnsetEquals
            || (entry != null
                && areEqual(entry.getValueJson(), condition.getEqualsJson(), fingerprints)));
  }

  /** Equates a number with its canonical string, which is the form that an addition stores. */
  private static boolean areEqual(
      String leftJson, String rightJson, Map<String, JsonFingerprint> fingerprints) {
    if (leftJson.equals(rightJson)) {
      return true;
    }
    // Two strings compare as text: "007" and "7" may be different identifiers.
    if (!leftJson.startsWith("\"") || !rightJson.startsWith("\"")) {
      BigDecimal left = findDecimal(leftJson);
      BigDecimal right = findDecimal(rightJson);
      if (left != null && right != null) {
        return left.compareTo(right) == 0;
      }
    }
    // Only HTTP gives a value its canonical spelling.
    JsonFingerprint expected = JsonFingerprint.computeFingerprint("equals", rightJson);
    return expected.equals(
        fingerprints.computeIfAbsent(
            leftJson,
            json -> JsonFingerprint.findFingerprint("value", json, expected.valueCount())));
  }

  static String applyAddition(Transaction transaction, String name, Addition addition) {
    ApplicationEntry entry = Entries.findEntry(transaction, name);
    BigDecimal current = entry == null ? BigDecimal.ZERO : findDecimal(entry.getValueJson());
    if (current == null) {
      throw newFailure(name, "is not a decimal, so nothing can be added to it");
    }
    BigDecimal sum =
        Decimals.checkDecimal(
            "the sum", current.add(Decimals.parseDecimal("amount", addition.getAmount())));
    String text = Decimals.formatDecimal(sum);
    if (addition.hasMin() && sum.compareTo(Decimals.parseDecimal("min", addition.getMin())) < 0) {
      throw newFailure(name, "would be " + text + ", below min " + addition.getMin());
    }
    if (addition.hasMax() && sum.compareTo(Decimals.parseDecimal("max", addition.getMax())) > 0) {
      throw newFailure(name, "would be " + text + ", above max " + addition.getMax());
    }
    Entries.putEntry(transaction, name, '"' + text + '"');
    return text;
  }

  /** Returns the value of a JSON number, or of a string that holds a decimal; otherwise null. */
  private static @Nullable BigDecimal findDecimal(String json) {
    boolean isString = json.length() >= 2 && json.startsWith("\"");
    try {
      return Decimals.parseDecimal("value", isString ? json.substring(1, json.length() - 1) : json);
    } catch (InvalidInputException notDecimal) {
      return null;
    }
  }

  private static RejectedException newFailure(String name, String reason) {
    return new RejectedException(
        Rejections.CONDITION_FAILED,
        "entry " + InvalidInputException.quoteText(name) + " " + reason);
  }
}
