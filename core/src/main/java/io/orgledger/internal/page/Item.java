package io.orgledger.internal.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.PageReference;
import io.orgledger.internal.store.CorruptObjectException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element of a tree node, buffer or delta. Packed, it is the varint length of its name, the name
 * in UTF-8, the varint {@code payloadLength << 2 | kind}, and the payload.
 */
public record Item(String name, int nameBytes, Kind kind, ByteString payload) {
  public static final Comparator<Item> NAME_ORDER =
      Comparator.comparing(Item::name, EntryNames.ORDER);

  /** Heap of a buffered change with its item, name, value and map entry, besides their bytes. */
  private static final int CHANGE_OVERHEAD_BYTES = 200;

  private static final int KIND_BITS = 2;

  /** The meaning of the payload. */
  public enum Kind {
    TOMBSTONE(0),
    VALUE(1),
    /** An encoded {@link PageReference}. */
    REFERENCE(2);

    private final int code;

    Kind(int code) {
      this.code = code;
    }

    private static Kind parseCode(int code) throws InvalidProtocolBufferException {
      return switch (code) {
        case 0 -> TOMBSTONE;
        case 1 -> VALUE;
        case 2 -> REFERENCE;
        default -> throw new InvalidProtocolBufferException("unknown item kind " + code);
      };
    }
  }

  public Item {
    if (nameBytes < 0) {
      throw new IllegalArgumentException("entry name has an unpaired surrogate: " + name);
    }
  }

  /** Returns a tombstone if {@code value} is null. */
  public static Item ofValue(String name, @Nullable ByteString value) {
    int nameBytes = Text.getUtf8Length(name);
    return value == null
        ? new Item(name, nameBytes, Kind.TOMBSTONE, ByteString.EMPTY)
        : new Item(name, nameBytes, Kind.VALUE, value);
  }

  public Item withReference(PageReference reference) {
    return new Item(name, nameBytes, Kind.REFERENCE, reference.toByteString());
  }

  public PageReference getReference() {
    try {
      return PageReference.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("reference " + name + " was not validated", e);
    }
  }

  public long getStateBytes() {
    return switch (kind) {
      case TOMBSTONE -> 0;
      case VALUE -> (long) nameBytes + payload.size();
      case REFERENCE -> getReference().getStateBytes();
    };
  }

  public int getPackedBytes() {
    return CodedOutputStream.computeUInt32SizeNoTag(nameBytes)
        + nameBytes
        + CodedOutputStream.computeUInt32SizeNoTag(getDescriptor())
        + payload.size();
  }

  private int getDescriptor() {
    return payload.size() << KIND_BITS | kind.code;
  }

  /** Returns the heap of a buffered change of {@code name}, besides its packed item. */
  public static long computeOverheadBytes(String name) {
    return CHANGE_OVERHEAD_BYTES + (long) Character.BYTES * name.length();
  }

  public static long sumPackedBytes(List<Item> items) {
    long sum = 0;
    for (Item item : items) {
      sum += item.getPackedBytes();
    }
    return sum;
  }

  public static byte[] pack(List<Item> items) {
    // The buffer never grows, so its array has exactly the items.
    WireBuffer output = new WireBuffer(Math.toIntExact(sumPackedBytes(items)));
    items.forEach(item -> item.writePacked(output));
    return output.getArray();
  }

  public void writePacked(WireBuffer output) {
    writePackedPrefix(output);
    output.writeBytes(payload);
  }

  /** Returns the packed item, without a copy of its payload. */
  public ByteString packSharingPayload() {
    var prefix = new WireBuffer(getPackedBytes() - payload.size());
    writePackedPrefix(prefix);
    return prefix.toByteString().concat(payload);
  }

  private void writePackedPrefix(WireBuffer output) {
    output.writeVarint(nameBytes);
    output.writeBytes(name.getBytes(UTF_8), 0, nameBytes);
    output.writeVarint(getDescriptor());
  }

  /** Reads one packed item. The payload is copied, so that it does not retain its page. */
  static Item read(CodedInputStream input) throws IOException {
    String name = input.readStringRequireUtf8();
    int descriptor = input.readRawVarint32();
    Kind kind = Kind.parseCode(descriptor & ((1 << KIND_BITS) - 1));
    ByteString payload =
        UnsafeByteOperations.unsafeWrap(input.readRawBytes(descriptor >>> KIND_BITS));
    return new Item(name, Text.getUtf8Length(name), kind, payload);
  }

  /** Reads the values and tombstones of a delta. */
  public static List<Item> unpackChanges(String objectName, ByteString packed)
      throws CorruptObjectException {
    List<Item> items = new ArrayList<>();
    for (int offset = 0; offset < packed.size(); ) {
      Item item = readChange(objectName, packed, offset);
      items.add(item);
      offset += item.getPackedBytes();
    }
    // A payload must not retain its delta.
    items.replaceAll(
        item ->
            new Item(
                item.name,
                item.nameBytes,
                item.kind,
                UnsafeByteOperations.unsafeWrap(item.payload.toByteArray())));
    return items;
  }

  /**
   * Reads the value or tombstone at {@code offset}. Its payload shares the bytes of {@code packed}.
   */
  public static Item readChange(String objectName, ByteString packed, int offset)
      throws CorruptObjectException {
    CodedInputStream input = packed.substring(offset).newCodedInput();
    try {
      String name = input.readStringRequireUtf8();
      int descriptor = input.readRawVarint32();
      Kind kind = Kind.parseCode(descriptor & ((1 << KIND_BITS) - 1));
      if (kind == Kind.REFERENCE) {
        throw new CorruptObjectException(
            objectName, "item " + name + " has unexpected kind " + kind);
      }
      int payloadOffset = offset + input.getTotalBytesRead();
      input.skipRawBytes(descriptor >>> KIND_BITS);
      ByteString payload = packed.substring(payloadOffset, offset + input.getTotalBytesRead());
      Item item = new Item(name, Text.getUtf8Length(name), kind, payload);
      if (item.getPackedBytes() != input.getTotalBytesRead()) {
        throw new InvalidProtocolBufferException("overlong varint at offset " + offset);
      }
      return item;
    } catch (IOException e) {
      throw new CorruptObjectException(objectName, "malformed item: " + e.getMessage());
    }
  }
}
