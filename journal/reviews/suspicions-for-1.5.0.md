# Suspicions for 1.5.0

Each risky change for this release was attacked by a model that had not written it. These are the leads that were left. None has a case that fails, so none is among the known issues.

| Subject | Lead |
|---|---|
| The compiler | A restarted voter attests before it withdraws its vote on a module, so an activation in that moment might hold calls up |
| Memory | Under `prlimit`, Go's own heap usually fails first, and the voter exits. The retry in `state/shortage.go` was seen on real processes in only one trial |
| Probation | A silent caller is awaited for one minute. If nobody else calls in that minute, one caller with a newly failing input can roll a version back. The console and the alerts were only read |
| Probation | A jump must survive leaving out any one caller, with a halved margin. So one caller can tip a few spare failures of others into a rollback |
| Old data | An observer that starts over 3 s after the election is missed by an old cluster's own raise, and gets `not_relayed` until an operator sets the relays. A voter that is still loading is not checked for disk |
| Archives | After an override that lost the raise to level 6, the old archive failed `verify` and `restore` while an archiver still wrote to it. A new archive was sound. That was simulated with one voter |
| Archives | An exporter that crosses an override may still stop at a bad last segment. Folder stores had no sweep of bad replies through the commands |
| Imports | A key whose first row was malformed is imported from its second. The first is among the rejects, and the manual says so |
| Takeovers | The audit provokes almost none on crowded cores. A build that forced about 2,800 passed it, so the fault build should have such a switch |
| Snapshots | By the model of their turns, a saturated cluster of 32 GB restarts in 140 to 210 s, where 120 is promised at the usual rate |
| Takeovers | When cores fill suddenly, 6 of 120 runs take over needlessly |
| The mirror | An override may keep a batch that was never final, and that the mirror's history had replaced. The histories then part a little before the landmark, and those rows would stay. The sums are corrected all the same |
| Clients | Not tried: an override under a feed, a site that drops every packet, feed lines of many megabytes, and dated copies through a lagging neighbour |
| Lanterna | The costliest request found takes 985,000 of its 1,000,000 fuel. Not tried: kills during the conversion from 1.4.0, and a swap of SIMs that races their registration |
| The drill | The floor's stations never dial again after a long cut. `elections` polls every 50 ms, so it may miss a brief takeover |
| The release | `released` in `internal/proof/levels` must become 6 once level 6 has its fixtures. The package lacks `ccr`, which the gateway's guide uses. The audit's list of promises describes 1.3.0 |
