package io.orgledger.emulator.storage;

import java.util.HexFormat;

/**
 * The metadata of one put or delete: the header of a record, and the value of the index.
 *
 * @param bodyOffset position of the body in segment {@code segmentId}
 */
public record Entry(
    String name,
    boolean isDelete,
    int sizeBytes,
    int bodyChecksum,
    long md5High,
    long md5Low,
    long timeMillis,
    int segmentId,
    int bodyOffset) {

  /** Returns the MD5 of the body in hexadecimal, in double quotes. */
  public String getEtag() {
    return '"' + HexFormat.of().toHexDigits(md5High) + HexFormat.of().toHexDigits(md5Low) + '"';
  }

  /** Compares with an ETag that may lack its double quotes. */
  public boolean matchesEtag(String etag) {
    String quoted = getEtag();
    return etag.equals("*")
        || etag.equals(quoted)
        || (etag.length() == quoted.length() - 2 && quoted.startsWith(etag, 1));
  }

  int getRecordBytes() {
    return RecordWriter.HEADER_BYTES + name.length() + sizeBytes;
  }
}
