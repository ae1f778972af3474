# An export of a running fleet lost and doubled transfers

An application moved credits between keys through the outbox. A restore of its export turned 13,590 credits into 13,580.

The export read each key at another time. A sender that was read after its completion, with a receiver that was read before its credit, lost the transfer.
A receiver that was read after its credit, with a sender that was read before its debit, created one.

An export now suspends internal outboxes, and fails unless each key's delivery version is the same before and after its scans (rule 39).
[change-history](../../../decisions/state/change-history.md) has the options and the costs.

Tests: `LiveExportTest`, `DeliveryBarrierTest`, `ExportScenarioTest` with four mutants, and `model/cut.pml`.
