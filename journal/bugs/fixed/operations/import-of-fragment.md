# A fragment of an organization was imported

Found by the tools tester, a model.

**Symptom.** A part lacked `"more": true`, or one of two unnumbered lines had a syntax error. The earlier lines were imported for
good, so an event counted twice and invoice 1 was issued again.

**Cause.** The first pass counted only valid lines with `part` 1 as the start of an organization.

**Fix.** Every line that does not continue the previous one counts as a start, and so does a malformed line for the organization
that it names. An organization with two starts is left out. A line with no readable `org` cannot be attributed; it is reported,
and it still interrupts numbered parts.

**Cost.** A malformed line also leaves out an organization that it names in a nested `org` member after the error, until the corrected file is imported.

**Test.** `ImportCommandTest.importsNoFragmentOfOrganizationWithBadLine`

**Failed attempt.** The first version stopped at the first `org`, and saw only 32 MB of a line. The memory tester imported fragments
with two joined lines and with an overlong one.
