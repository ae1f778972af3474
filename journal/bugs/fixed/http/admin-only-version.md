# The API token reached an admin-only version of a command

Found by the client tester, a model, by reading the code. A replica that had only an unrestricted version forwarded every version.

**Cause.** The check used the name alone.

**Fix.** For an unrestricted name, a replica accepts from clients only the versions that it has.

**Cost.** During a deploy, a client may need a retry on another replica, as for a new name. Its retry in a version that all replicas have removed is
`unsupported_command`, not a duplicate.

**Test.** `CommandIdentityTest`.
