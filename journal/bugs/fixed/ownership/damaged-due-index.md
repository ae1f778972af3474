# A damaged partition of the due index stopped its jobs

- **Found by** a tester, a model, who deleted the head of one partition while the fleet was stopped.
- **Symptom.** The due jobs of that partition's idle keys did not run. Only `corrupt_objects_total` and `fsck` showed the damage, and neither named those keys.
- **Cause.** Nothing but its entry gives an idle key a holder for its due time.

## Fix

A log always lists a partition, so a damaged one is offered to its preferred owner again and again. When that replica's count of corrupt objects grows, `DueIndexMonitor` queries the partitions that are placed on it.
For a damaged one it reports the problem `due_index`, lists the heads of that hash byte, and takes over each idle key with a wake time. A release needs a saved entry, so those keys stay held: a 256th of all keys at most. It repeats the scan every 15 minutes.

| Option | Verdict |
| --- | --- |
| Rebuild the partition from the heads | It would replace a lost head, whose log may have later writes. No other key allows that, and it needs a rule for releases during the rebuild |
| Name the keys, and leave their waking to an operator | The jobs would be late until somebody reads the alert |
| Poll all partitions | 512 GETs for each poll of a cluster that has no index |
| **Wake the keys when a replica finds the damage** | Chosen. No stored format or safety rule changes |

Later fixes cover [a damaged page](damaged-index-leaf-stops-jobs.md) and [a damaged log](damaged-root-stops-idle-jobs.md).

## Test

`IdleKeyCommandsTest.wakesIdleKeyWhoseIndexHeadIsLost`.
