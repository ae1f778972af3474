package io.orgledger.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.json.JsonFields;
import org.junit.jupiter.api.Test;

class EntryJsonTest {
  @Test
  void namesAnUnknownOperationTypeBeforeItsMissingMembers() {
    JsonFields body =
        JsonFields.parseObject("{\"operations\":[{\"type\":\"event\"}]}".getBytes(UTF_8));

    assertThatThrownBy(() -> EntryJson.parseTransaction(body))
        .hasMessageContaining("type must be put, delete or add, got \"event\"");
  }
}
