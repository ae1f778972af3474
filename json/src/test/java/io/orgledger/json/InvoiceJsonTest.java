package io.orgledger.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.UnitPrice;
import org.junit.jupiter.api.Test;

class InvoiceJsonTest {
  @Test
  void treatsNullPriceAsAbsent() {
    String json = "{'currency':'USD','usage':{'unit_prices':{'a':1,'b':null}}}";
    JsonFields fields = JsonFields.parseObject(json.replace('\'', '"').getBytes(UTF_8));

    assertThat(InvoiceJson.parseTemplate(fields).getUnitPricesList())
        .containsExactly(UnitPrice.newBuilder().setMeter("a").setPrice("1").build());
  }

  @Test
  void namesTheTypeOfAPriceThatIsNoNumber() {
    String json = "{'currency':'USD','usage':{'unit_prices':{'a':[1]}}}";
    JsonFields fields = JsonFields.parseObject(json.replace('\'', '"').getBytes(UTF_8));

    assertThatThrownBy(() -> InvoiceJson.parseTemplate(fields))
        .hasMessage("usage.unit_prices.a must be a number, got an array");
  }

  @Test
  void decodesStoredStatusThatOldHolderReturns() {
    var json = new JsonWriter();
    InvoiceJson.putInvoice(json.beginObject(), Invoice.newBuilder().setStatusValue(100).build());

    assertThat(new String(json.endObject().toByteArray(), UTF_8)).contains("\"status\":\"open\"");
  }
}
