# Answers without parser limits crashed or blocked a replica

Found by a tester of [the fix for deep members](deep-answer-member.md), a model, on real processes. That fix caused all three.

| Symptom | Cause | Fix |
| --- | --- | --- |
| About 45 answers with distinct 9 MB names exhausted a 512 MB heap | Jackson keeps recent names in a static cache | The default limit on names applies again |
| `"amount":{"value":…}` with 2,000,000 digits blocked all webhooks | Copying the object converted the number in quadratic time | The content of an array or object is not copied |
| A UTF-16 `paid` answer with an escaped quote stayed `collecting` | The scan for deep content assumed UTF-8 | The scan is removed, and the parser's depth limit raised |

**Cost.** Nesting and names have limits again, which docs/webhooks.md states.

**Test.** `WebhookResponseTest.namesTheLimitOfAMemberName`, `refusesObjectAsAmountWithoutConvertingItsNumbers` and `readsUtf16BodyWithEscapedQuote`
