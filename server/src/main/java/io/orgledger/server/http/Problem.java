package io.orgledger.server.http;

/** An error answer, sent as an RFC 9457 problem document. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;
  private final String detail;

  public Problem(int status, String code, String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.status = status;
    this.code = code;
    this.detail = detail;
  }

  public int getStatus() {
    return status;
  }

  public String getCode() {
    return code;
  }

  public String getDetail() {
    return detail;
  }
}
