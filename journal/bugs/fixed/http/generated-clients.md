# Clients generated from the OpenAPI document did not work

Found by the library tester, a model. They lacked operations, did not compile, overflowed at 2^31 and dropped `amount`.

**Cause.** OpenAPI Generator 7.16 writes untagged webhooks over the default API class, names a setter `equals`, takes `integer` for 32 bits, and makes
an empty class of a type list.

**Fix.** The document has tags, `int64`, single types and discriminators. Running the clients showed more: a required `null` became 1970 in TypeScript
and an error with OkHttp, so such members are in `dependentRequired`; and OkHttp lost properties beside `allOf`. A union for `equals` was tried: it
did not compile in Java, and TypeScript sent `{}` for a boolean. It is now an additional property.

**Cost.** The schemas no longer show that a decimal may be a JSON number and an amount a string; their descriptions do.

**Test.** `OpenApiDocumentTest` checks most of these forms, and runs no generator.
