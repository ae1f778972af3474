# An interim response gave a store request another's response

- **Found by** a developer, a model, after the billing tester, a model, had found it in webhooks.
- **Symptom.** With a scripted store that sends 102 or 199 first, GETs did not return their own objects.
- **Cause.** Vert.x takes each 1xx but 100 and 103 for the final response, and pools the connection with the real one outstanding.
- **Fix.** The S3 adapter uses `InterimResponseFilter`. Only the size probe, which closes its connection, sees 100.
- **Cost.** None measured.
- **Test.** `S3ResponseTest.givesEachRequestItsFinalResponseAfterAnInterimOne`.
