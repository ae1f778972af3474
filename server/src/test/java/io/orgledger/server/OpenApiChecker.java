package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Checks messages against the OpenAPI document. */
final class OpenApiChecker {
  private final SchemaRegistry registry =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final Map<JsonNode, Schema> schemas = new ConcurrentHashMap<>();
  private final JsonNode document;

  OpenApiChecker(JsonNode document) {
    this.document = document;
  }

  /** Returns each documented operation as its method and path template. */
  Set<String> getOperations() {
    Set<String> operations = new TreeSet<>();
    for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        operations.add(method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey());
      }
    }
    return operations;
  }

  void checkAnswer(String method, String path, int status, String contentType, JsonNode body) {
    JsonNode response =
        status >= 400
            ? document.at("/components/responses/Problem")
            : findOperation(method, path).path("responses").path(Integer.toString(status));
    checkValue(response.path("content").path(contentType).path("schema"), body);
  }

  void checkWebhook(JsonNode body) {
    JsonNode webhook = document.get("webhooks").path(body.path("type").asText());
    checkValue(webhook.at("/post/requestBody/content/application~1json/schema"), body);
  }

  private JsonNode findOperation(String method, String path) {
    for (Map.Entry<String, JsonNode> entry : document.get("paths").properties()) {
      JsonNode operation = entry.getValue().get(method.toLowerCase(Locale.ROOT));
      if (operation != null && path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+"))) {
        return operation;
      }
    }
    throw new AssertionError("undocumented path " + path);
  }

  private void checkValue(JsonNode schemaNode, JsonNode value) {
    assertThat(schemaNode.isObject()).as("a schema is documented for %s", value).isTrue();
    Schema schema =
        schemas.computeIfAbsent(
            schemaNode,
            node ->
                registry.getSchema(
                    node.<ObjectNode>deepCopy()
                        .<JsonNode>set("components", document.get("components"))));
    assertThat(schema.validate(value)).as("violations of %s", value).isEmpty();
  }
}
