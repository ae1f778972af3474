package io.orgledger.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.ledger.proto.Invoice;
import org.junit.jupiter.api.Test;

class InvoiceJsonTest {
  @Test
  void decodesStoredStatusThatOldHolderReturns() {
    var json = new JsonWriter();
    InvoiceJson.putInvoice(json.beginObject(), Invoice.newBuilder().setStatusValue(100).build());

    assertThat(new String(json.endObject().toByteArray(), UTF_8)).contains("\"status\":\"open\"");
  }
}
