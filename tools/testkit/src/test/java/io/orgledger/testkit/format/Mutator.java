package io.orgledger.testkit.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Damages bytes, and the fields of messages, under a seed. */
final class Mutator {
  private static final long[] BOUNDARY_VALUES = {
    0, 1, 2, -1, 65_536, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };

  final SplittableRandom random;

  private Mutator(long seed) {
    random = new SplittableRandom(seed);
  }

  /**
   * Runs {@code scenario} with {@code seedCount} seeds, and reports the first seed of each distinct
   * failure. {@code -Dfuzz.scale} multiplies the count, and {@code -Dfuzz.start} is the first seed.
   */
  static void runSeeds(int seedCount, Consumer<Mutator> scenario) {
    long start = Long.getLong("fuzz.start", 0);
    Map<StackTraceElement, AssertionError> failures = new LinkedHashMap<>();
    for (long seed = start; seed < start + seedCount * Long.getLong("fuzz.scale", 1); seed++) {
      try {
        scenario.accept(new Mutator(seed));
      } catch (RuntimeException | AssertionError | OutOfMemoryError e) {
        failures.putIfAbsent(findOrigin(e), new AssertionError("seed " + seed + ": " + e, e));
      }
    }
    if (!failures.isEmpty()) {
      AssertionError summary = new AssertionError(failures.size() + " distinct failures");
      failures.values().forEach(summary::addSuppressed);
      throw summary;
    }
  }

  private static StackTraceElement findOrigin(Throwable error) {
    return Arrays.stream(error.getStackTrace())
        .filter(frame -> frame.getClassName().startsWith("io.orgledger"))
        .filter(frame -> !frame.getMethodName().startsWith("check"))
        .findFirst()
        .orElse(null);
  }

  <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  ByteString mutateBytes(ByteString original) {
    byte[] bytes = original.isEmpty() ? new byte[8] : original.toByteArray();
    int index = random.nextInt(bytes.length);
    switch (random.nextInt(6)) {
      case 0 -> bytes = Arrays.copyOf(bytes, index);
      case 1 -> Arrays.fill(bytes, index, Math.min(bytes.length, index + 5), (byte) -1);
      case 2 -> bytes[index] = (byte) random.nextInt();
      case 3 -> {
        return original.concat(ByteString.copyFrom(bytes, index, bytes.length - index));
      }
      default -> bytes[index] ^= (byte) (1 << random.nextInt(8));
    }
    return ByteString.copyFrom(bytes);
  }

  /** Changes one field at any depth, so that the result still parses and reaches the logic. */
  @SuppressWarnings("unchecked")
  <M extends Message> M mutateMessage(M message) {
    List<FieldDescriptor> presentFields = List.copyOf(message.getAllFields().keySet());
    FieldDescriptor field =
        selectElement(
            presentFields.isEmpty() || random.nextInt(5) == 0
                ? message.getDescriptorForType().getFields()
                : presentFields);
    Message.Builder builder = message.toBuilder();
    if (random.nextInt(10) == 0) {
      builder.clearField(field);
    } else if (!field.isRepeated()) {
      builder.setField(field, mutateValue(field, message.getField(field)));
    } else {
      List<Object> elements = new ArrayList<>((List<?>) message.getField(field));
      if (!elements.isEmpty()) {
        int index = random.nextInt(elements.size());
        switch (random.nextInt(8)) {
          case 0 -> elements.remove(index);
          case 1 -> elements.add(elements.get(index));
          default -> elements.set(index, mutateValue(field, elements.get(index)));
        }
      } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        elements.add(mutateMessage(builder.newBuilderForField(field).build()));
      }
      builder.setField(field, elements);
    }
    return (M) builder.build();
  }

  private Object mutateValue(FieldDescriptor field, Object value) {
    return switch (field.getJavaType()) {
      case MESSAGE -> mutateMessage((Message) value);
      case INT -> (Object) (int) mutateNumber((Integer) value);
      case LONG -> (Object) mutateNumber((Long) value);
      case DOUBLE ->
          (Object)
              new double[] {Double.NaN, Double.POSITIVE_INFINITY, -1, 0, 0.5, 3}[random.nextInt(6)];
      case BOOLEAN -> !(Boolean) value;
      case STRING -> mutateBytes(ByteString.copyFromUtf8((String) value)).toStringUtf8();
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(8));
      case BYTE_STRING ->
          field.getContainingType().equals(Root.getDescriptor()) && random.nextInt(4) > 0
              ? mutateBatch((ByteString) value)
              : mutateBytes((ByteString) value);
      default -> throw new IllegalArgumentException("no mutation for field " + field);
    };
  }

  private ByteString mutateBatch(ByteString batch) {
    try {
      return mutateMessage(RecordBatch.parseFrom(batch)).toByteString();
    } catch (InvalidProtocolBufferException alreadyDamaged) {
      return batch;
    }
  }

  private long mutateNumber(long value) {
    return switch (random.nextInt(3)) {
      case 0 -> BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
      case 1 -> value + random.nextInt(-3, 4);
      default -> value ^ (1L << random.nextInt(Long.SIZE));
    };
  }
}
