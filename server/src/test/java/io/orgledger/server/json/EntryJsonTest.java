package io.orgledger.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.json.JsonFields;
import org.junit.jupiter.api.Test;

class EntryJsonTest {
  @Test
  void namesAnUnknownOperationTypeBeforeItsMissingMembers() {
    JsonFields body =
        JsonFields.parseObject("{\"operations\":[{\"type\":\"transfer\"}]}".getBytes(UTF_8));

    assertThatThrownBy(() -> EntryJson.parseTransaction(body))
        .hasMessageContaining("type must be put, delete, add or event, got \"transfer\"");
  }
}
