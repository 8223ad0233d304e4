# Review: old programs, and format levels

An independent review of the table of behaviours, the raise that an old cluster gives itself, the code that went, and the client's check of the history.

## Changed and deleted tests

| Test | Why it changed | Verdict |
|---|---|---|
| `server/grace_level2_test.go`, four tests | Nothing is served at level 2 | Three were about what is gone. The fourth also covered a receipt that outlasts the raise, where a wrong `kept_until` lets a copy run twice, and nothing else did. `TestAReceiptOfLevel2OutlastsWhatAResendIsTold` now does |
| `rolls/override-in-a-roll` | It ran beside 1.1.0 | Restored. The guards of `vouch` and `resolve` that it tests had stayed. The vouch that succeeds now comes after the last upgrade, since this release does not serve before that |
| `changing/roll`, `rolls/roll-to-level-3` | Replaced by `rolls/from-1.2.0` | Stricter, but a voter no longer joined while the releases were mixed. Now one does. `changing/raise` has one join after the raise |
| `caller-undoes-upgrade-`, `repeated-repair-` and `repeated-upgrade-at-level-2`, `dry-run-waits`, `TestAResendIsKnownInAnySpellingAtLevel2` | Calls and upgrades at level 2 | Gone with their subject |
| `TestAResendStatesWhatAnEarlierReleaseDid`, `old-key`, `lanterna-from-1.1.0` | They served beside 1.0.0 or 1.1.0 | Gone with their subject |
| The tunnel's tests, its fuzzer, and its cases of access and budget | The tunnel is gone | Sound. `folders-of-1.0.0` shows the refusal |
| The three `TestLevel2Replays...`, and `TestARepairConvertsNothingUnwanted` | Expected failures became tests of the replay | Sound: each asserts the exact old result |
| `late_resend_test.go`, `unfed_test.go`, `TestARequestFromAFastClockIsChargedOnce`, `raise`, `lost-raise`, `resolve-in-a-roll`, the audit's `levels` | One level, or one release, later | As strict |
| `relays-of-an-old-cluster`, `undecodable/feed`, `remembered` | No `init --level` | As strict |
| The audit's allowances, and the checker's two cases for them | Level 2 only | Stricter |
| `TestNoCallLeavesInALostEncodingAfterAPulseThatNamesNoHistory` | The bug is fixed | Stricter: it asserts the bytes that leave. It fails if any pulse unblocks a link, and if a pong may name no history |
| The case "no history" of `TestALinkThatHasNotDescribedTheRulesIsAskedForItsHistory`, and two tests' set-up | That case asserted the bug | Sound |
| `TestAVoterThatNoOlderReleaseHearsHasNoMajority` | Deleted in this review, with the bound for reports of 1.1.0 | `TestAVoterThatNobodyHearsHasNoMajority` covers the reports that are left |

## What was attacked

- **Each level check** was compared with the one that it replaced. All are the same, but for the marks of eras and the hidden boots, which no replay depends on.
- **Two real programs,** one built on the client of 1.2.0 and one on this, made keyed writes and resends, ran a sequence and read the feed, side by side. Three voters were killed in turn on 1.2.0, then into this release, and again after the raise to level 4.
  Each program made about 3,000 calls of its sequence. No call failed, and each balance equalled what was paid and what the feed showed.
- **The same programs** ran while a cluster of 1.2.0 at level 2 was rolled. No call failed, and it raised itself at the end. But the manual's `status --wait` cannot succeed in such a roll, and the manual warned only of earlier releases. It now says to look at the level first.
- **A schedule that fell due during the stop** takes effect before any call, at once or when its migration has ended. A repair whose migration had ended lapses, with an alarm, as it would have under the old release. That stays, since the logs of 1.2.0 replay so. All three are in `TestAScheduleThatFellDueIsJudgedBeforeAnOutdatedClusterServes`.
- **An old voter out of reach** does not hold up the raise. The leader needs a majority that runs this release, so the cluster still serves. That stays a limit.
- **The client's ping after `other_history`** could be removed without failing a test. `TestARefusalAsOtherHistoryTeachesTheClientTheNewOne` now fails.

Two allowances for old programs were deleted: the bound on a report's `Held`, and the order missing from a snapshot's offer.
A third was put back: the first voters are told without an era, which any client of 1.2.0's API sees, and a test holds. What refuses an old program stays, and so does what reads old data.
