package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The document avoids what OpenAPI Generator 7.16 turns into broken Java or TypeScript clients. */
class OpenApiDocumentTest {
  private final JsonNode document;

  OpenApiDocumentTest() throws IOException {
    document = new ObjectMapper().readTree(getClass().getResourceAsStream("endpoint/openapi.json"));
  }

  @Test
  void webhooksDoNotOverwriteDefaultApiClass() {
    assertThat(document.get("webhooks")).allMatch(webhook -> webhook.get("post").has("tags"));
  }

  @Test
  void eachVersionedOperationHasTheTimeoutParameter() {
    assertThat(document.get("paths").properties())
        .filteredOn(path -> path.getKey().startsWith("/v1/"))
        .isNotEmpty()
        .allSatisfy(
            path ->
                assertThat(path.getValue())
                    .allSatisfy(
                        operation ->
                            assertThat(operation.path("parameters").findValuesAsText("$ref"))
                                .contains("#/components/parameters/timeout")));
  }

  @Test
  void unboundedIntegersHave64Bits() {
    checkSchemas(
        document,
        schema ->
            !schema.path("type").asText().equals("integer")
                || schema.has("maximum")
                || schema.path("format").asText().equals("int64"));
  }

  @Test
  void unionsHaveDiscriminator() {
    checkSchemas(document, schema -> schema.has("oneOf") == schema.has("discriminator"));
    checkSchemas(
        document,
        schema -> !schema.path("type").isArray() || schema.at("/type/1").asText().equals("null"));
  }

  @Test
  void noPropertyIsNamedEquals() {
    checkSchemas(document, schema -> !schema.path("properties").has("equals"));
  }

  /** With additional properties, TypeScript also sends each property under its generated name. */
  @Test
  void openSchemasHaveNoRenamedProperties() {
    checkSchemas(
        document,
        schema ->
            !schema.path("additionalProperties").asBoolean()
                || schema
                    .path("properties")
                    .propertyStream()
                    .noneMatch(property -> property.getKey().matches("exists|.*_.*")));
  }

  @Test
  void nullablePropertiesAreNotInRequired() {
    checkSchemas(
        document,
        schema ->
            schema
                .path("required")
                .valueStream()
                .noneMatch(
                    name -> schema.path("properties").path(name.asText()).path("type").isArray()));
  }

  private static void checkSchemas(JsonNode node, Predicate<JsonNode> isSupported) {
    assertThat(isSupported.test(node)).as("%s", node).isTrue();
    node.forEach(child -> checkSchemas(child, isSupported));
  }
}
