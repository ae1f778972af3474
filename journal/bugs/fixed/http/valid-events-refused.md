# Valid events were refused for a member or an encoding

Found by two independent testers, both models.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 400 for a whole batch whose first line had a member `events` | Any such member made the object an envelope | An object with an `id` and an `org` or `specversion` is an event. The parser still makes one pass, and reports an envelope's errors at the object's end |
| 422 for a CloudEvent with an extension attribute `org` | Any `org` selected the ledger's form | It does so only if that form is complete, or `source` or `subject` is absent |
| 422 for JSON in `data_base64` | The member was unknown | It is decoded and hashed like `data`, so a retry in another mode is a duplicate |
| 422 for a `ce-source` with `%20`, from the npm SDK | The SDK does not encode `%`, and the decoded space is no URI | The space becomes `%20` again |

Selecting the form by the media type was rejected: an event that is complete in both forms would change its id in the upgrade, and its retry would count twice.
Any other escape that the npm SDK sends in a header equals a correctly encoded character, so the manual recommends the structured mode for it.

**Tests.** `EventFormTest`, `UnusualInputApiTest`
