package io.orgledger.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobJsonTest {
  @Test
  void leavesCurrencyCheckToHolderThatKnowsTheRequestId() {
    String json = "{'cron':'@monthly','action':{'type':'invoice','currency':'BTC'}}";
    JsonFields fields = JsonFields.parseObject(json.replace('\'', '"').getBytes(UTF_8));

    assertThat(JobJson.parseDefinition("j", fields).getInvoice().getCurrency()).isEqualTo("BTC");
  }
}
