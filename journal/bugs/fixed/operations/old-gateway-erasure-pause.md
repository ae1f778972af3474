# A 0ae465f gateway answers `"paused": false` to the erasure of a restored key

Found by a tester, a model.

**Symptom.** In a mixed fleet, `DELETE /v1/orgs/{org}` through a 0ae465f replica answers `"paused": false`, although the upgraded holder keeps the
[pause of a restore](restore-runs-job-before-resume.md). `GET /v1/orgs/{org}` is right through both.

**Cause.** That release renders the member as `command == Organizations.PAUSE`, and decodes the result with `Codec.EMPTY`, which ignores its bytes.

**Why the holder cannot fix it.** No successful answer changes that member, so the holder has two other choices:

| Choice | Effect |
| --- | --- |
| End the pause | Repeated jobs run before their events are resent, and charge twice |
| Refuse the erasure | The request is `org.erase` version 1, the same as from an upgraded replica or any Java client. A new version for upgraded callers would make every 0ae465f holder refuse their erasures, and the refusal would still hit the earlier Java clients, which get no wrong answer |

**Resolution.** 0ae465f [can no longer be a member](../../../decisions/operations/feature-level.md), and the test is deleted.
