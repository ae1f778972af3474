package io.orgledger.internal.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.orgledger.internal.base.WireBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes a message as a concatenation that shares the arrays of its large fields. */
public final class SharedEncoding {
  /** A smaller message is encoded into one new array. */
  static final int MIN_SHARED_BYTES = 1 << 20;

  private SharedEncoding() {}

  /** Returns the same bytes as {@link Message#toByteString}. */
  static ByteString encodeMessage(Message message) {
    if (message.getSerializedSize() < MIN_SHARED_BYTES) {
      return message.toByteString();
    }
    List<ByteString> parts = new ArrayList<>();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.getType() != FieldDescriptor.Type.BYTES
                  && field.getType() != FieldDescriptor.Type.MESSAGE) {
                parts.add(
                    message.newBuilderForType().setField(field, value).build().toByteString());
                return;
              }
              for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                ByteString content =
                    element instanceof Message nested
                        ? encodeMessage(nested)
                        : (ByteString) element;
                parts.add(encodeField(field.getNumber(), content));
              }
            });
    parts.add(message.getUnknownFields().toByteString());
    return ByteString.copyFrom(parts);
  }

  /** Returns a length-delimited field that shares the arrays of {@code content}. */
  public static ByteString encodeField(int fieldNumber, ByteString content) {
    WireBuffer prefix = new WireBuffer(Long.BYTES);
    prefix.writeDelimitedTag(fieldNumber);
    prefix.writeVarint(content.size());
    return prefix.toByteString().concat(content);
  }
}
