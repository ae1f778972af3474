# The generated TypeScript client could not send two conditions

Found by a tester of the generated clients, a model. Conditions with `exists` or `entry_version` got 400 `unknown member`.

**Cause.** For a schema with additional properties, the client copies every member of its argument, including the generated names `_exists` and
`entryVersion`.

**Fix.** Both members are in `patternProperties`, so clients set them under their JSON names, like `equals`.

**Cost.** Generated clients have no typed setters for them. Requests are unchanged.

**Test.** `OpenApiDocumentTest.openSchemasHaveNoRenamedProperties`.
