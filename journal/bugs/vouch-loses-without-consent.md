# `vouch` lost an answered write without asking for `--accept-loss`

**How it showed.** After a power cut one disk lacked its last write, and showed no doubt. Site A, which held that write, stayed away. `rulebook vouch --yes` warned, exited with 0, and the answered top-up was gone.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** The flag was needed only for a disk with a doubt, or an excused voter. But any disk that returns without its witness may have lost a synced write, and no replica can tell.

**Fix.** `vouch` always needs `--accept-loss`, and names the voters that may hold more. The one case with no voter missing, where every disk has missed an override, lost an answer in `missed-override.txtar`, so it needs the flag too.
The RPC refuses without `accept_loss`, unless the disk counts as proven. What the flag used to allow, a damaged disk or the end of an excusal, now needs `--force` as well, and the refusal names every such sign at once.
`vouch` also asks the observers and learners, and needs `--force` if one has a newer log than all the disks.

Between its question and its act, `vouch` checks that no replica has restarted. It went by the PID, which in a container is always 1. A status now names its `run`, which each start draws anew.

**Test.** `vouch-loses-the-last-write.txtar`, `vouch-asks-the-observers.txtar`, which also calls the RPC, and `TestVouchTellsTwoRunsWithOnePIDApart`.
In the scripts and the audit, each plain `vouch` gained `--accept-loss`, and each `--accept-loss` gained `--force`. So every refusal that they expect is still for the reason that they name.

**Cost.** Operators' scripts need the new flags. The `vouch` of 1.1.0 is refused by a replica of 1.2.0, so use the newer command during a roll. `VouchRequest` and the status each gain a field.

**Attack.** An independent reviewer ran both releases' commands against a voter of each, after a power cut, in `override-in-a-roll.txtar`. The new command asks for consent, and with it the cluster serves and has lost nothing.
The new replica refuses the old command. Every script, audit episode and page that vouches was read for its flags, and none had become less strict.
