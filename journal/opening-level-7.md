# Opening level 7

## The work that missed release 1.5.0

Release 1.5.0 is commit 1944ce24. The work that was meant to finish it failed CI, and came back later as one change, without its commits.
So journal entries that speak of "release 1.5.0" and name a commit which the history lacks describe that work, and not the release. All of it was kept, with these differences:

| Part | What became of it |
|---|---|
| Old rows in an import, which add a type to the registry | It moved from level 6 to level 7 |
| Level 6's fixtures | They were recorded again, by the commit of the release. Its import now discards the old rows |
| The claims of a file of calls, and the order of an export's tables | They change no result or hash, so they need no level. `batch-of-1.5.0.txtar` and `rehearsal-beside-1.5.0.txtar` run them beside the release |
| The warning of level 5's limit of 63 voters | It went, with the serving of that level |

**Why CI refused it.** The guess had been slow syncs, and those can fail the same tests. But CI's output says otherwise: its disk had under 5 GiB free, and an archive is not begun with less.
Every failure that it printed has that message, or the alarm of a short disk.

## How far old data raises itself

| Option | Verdict |
|---|---|
| Wait for a running probation to end, or for the archiver's first signed snapshot | Both need served calls, and the cluster serves none until it is raised |
| Always go to level 7 | It takes away the way back to 1.5.0 from those who had not raised the level yet |
| Always stop at level 6 | In a probation, that level [can roll sound rules back](bugs/a-raise-rolls-back-sound-rules.md) |
| **Stop at level 6, unless a probation runs or is scheduled** | Chosen |

The holds for relays and for short disks still apply at level 4, since it is the raise to 5 that can stop calls. The remedy stays `--raise 5`, which no archiver can block.

The earlier levels trusted nobody, and the cluster cannot guess whom to trust. So it raises an alarm. That lives in each voter's memory: a mark in the state would need a format,
and a standing alarm for every cluster that trusts nobody could not be ended by an operator who means it.

An unsigned archive cannot be replayed across such a raise on its own word. Letting the archiver sign the old snapshot would bless whatever a forger had put there.

## Earlier reproductions

Of the 107 reproductions of bugs that earlier releases had fixed, 105 still pass as they are. The other two restore an archive with no credentials, which is now refused:
`moved-archive-is-lost-in-a-power-cut` and `s3-error-in-a-listing-restores-an-old-state`. Both pass with `--allow-unsigned`.
The reproduction of the mirror's lost payment needs `vouch --force` for a like reason, and passes with it.

Two reproductions need a replica of 1.4.0 to serve beside this release, and so cannot set up. For the archiver that is too old, `standby-archiver.txtar` has the case.
The other is a dated write that ran twice at a voter of 1.4.0, which ignored the time of first sending. Release 1.5.0 heeds it, and `beside-level-5.txtar` shows that this one serves beside nothing older.

## Code that went

It served only level 5, or release 1.4.0: the question of whom to trust at a raise, the archiver's holding of the raise until it has signed a snapshot,
the header `rulebook-plan-form` and the field `names_untried`, the guess at unproven versions, the guards' counting of a probation's shadow and its test, and the client's taking of `forbidden` or `bad_request` for "never raised", which turned the checking of signatures off in silence.

Three tests of the archive needed a cluster that serves at level 5. They now note a raise in the reader's credentials instead, and `signed-after-a-raise.txtar` has a real archive of 1.4.0.
