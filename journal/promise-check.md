# Checking the promises from outside

[The list](../internal/proof/audit/promises.md) has 89 promises. This page has the runs of [the audit](../internal/proof/audit/README.md) against it, and a verdict on each.
