# The accepted currencies depended on the JDK

- **Found by** a tester, a model.
- **Symptom.** The ISO 4217 codes UYW and XAD got 400.
- **Cause.** The check used `java.util.Currency`. OpenJDK 17.0.15 has neither code, and Temurin 25 has XAD, so replicas could disagree about a new invoice or a job's edit. A stored job's runs were not affected: a timer skips the check.
- **Fix.** `CurrencyCodes` lists the codes of both JDKs, and UYW. That covers Debian's `iso-codes` too.
- **Cost.** A new currency needs a release instead of a JDK update.
- **Test.** `CollectionApiTest.acceptsCurrencyRegardlessOfJdk`.
