# A standby cluster

A standby follows the change history of its primary. [The manual](../../../docs/standby.md) has its behavior.
