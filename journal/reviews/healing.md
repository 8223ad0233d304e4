# Review of healing

An independent review of [nine voters, the patience and the limit on removals](../healing-after-a-lost-site.md). It found no way to lose an answer, and two ways to wait without need.

## Found and fixed

| Fault | Fix | Story that failed before |
|---|---|---|
| A leader kept excused any voter that it had never heard. So if a process ended, the others restarted, three were lost and the first returned, four connected voters waited, seconds into a patience of five minutes. At level 3 they serve | The roll marks the voters whose time ran out. No quorum reads the mark. The alarm now outlasts a power cut too | `short-absence-outlives-its-leader` |
| An heir that had stood still dropped the order to campaign, even if the leader had stood still with it. One stall of 250 ms put a planned stop off by a second. With stalls of 210 ms in every 250, the lead had not moved after 15 s | The heir holds the order for five ticks, and obeys unless its log has changed | `hand-over-after-a-stall` |

Nobody else has reviewed these two fixes. Three planted bugs were carried over to the mark, and three were added. All six are caught.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| The audit's `margin` | It failed once its kills could be silent, and two went back to closing their connections | As strict as in release 1.2.0. The failing form asked a voter to know of a silent death at once. It could only by waiting for every peer before each status, and a machine could still die just afterwards. So the limit is honest: 0.3 s, and up to a second more on a busy machine. But nothing then let seven voters' spares die in silence. The new episode `hush` does, and reads the next margin once they answer again |
| The audit's `excusal` | Its first kill closes connections | Right: that evidence is its subject. It now requires exactly the excused voters, which is stricter |
| `grow-and-shrink` | Rotates before the fourth removal | As strict. That voter is still dead when it is removed, under a load that is checked |
| `add-through-the-learner` | Two rotations | As strict. No line was removed |
| The audit's `-changes` | Rotates after every third removal, and requires the refusal first | Needed. Its clients now live through at most three removals, as real ones must |
| Spin's `EXCUSED` | A set of bits, and not a number | The same searches |

## Attacked, and held

- **A site returns, and another is lost just then.** Nine voters, with 20 delays from 0 to 152 ms, and four old disks afterwards. Also after ten minutes away, with and without a reboot. Hours behind at full size is still untried.
- **Links.** A site that turned up five times for 5 to 65 ms made no call wait for 300 ms. Cuts between two sites, and between all three, outlasted the patience and left nobody excused.
- **Rule 14 beside two excused.** Among five, the former and the new quorum are the same three voters, so the model has nothing to catch. Among seven they differ: `removal-beside-two-excused` catches a change that acts from its append.
  A change that acts only once it is committed has a story only with nobody excused.
- **Moving all five voters,** beginning with a dead site, on real processes under load. The fourth move was refused, and went through after a rolling rotation.
- **Bad settings.** A negative, zero, unitless or overflowing patience is refused, and so is a caller.
- **New seeds,** after the fixes, from 800,001 on: 500 storms with an excused site among seven or nine voters, and ten short runs each of `TestOutages`, `TestChangesOfVoters` and `TestSeeds`.

These audits ran after the fixes, on four busy cores, with `-rate 400 -accounts 8000`. None had a violation.

| Seed | Episodes | Commands checked |
|--:|---|--:|
| 72 | hush, silence, excusal, impatience, blackout, handover | 365,004 |
| 73 | `-changes 3`: beside release 1.2.0, and then twelve changes and three rotations | 251,537 |
| 74 | margin, amnesia, vouch, linchpin, ghosts, void, haste, survivors, crash, pause, vanish, relay | 116,287 |
| 2 | `-voters 9`: hush, spare | 47,509 |

Two more were stopped for lack of disk, with no violation so far, but before their histories were checked: seed 71, at the usual rate and before the fixes, and seed 75. The other episodes were not run with silent kills.

## Limits that stay

- An excused site that is heard again, but hears nobody, is readmitted. Seven voters then cannot spare a reboot.
- A removal that is signed a step behind the voters stops counting when the rotation ends (`TestARemovalInMidRotationCountsByItsSignersAuthority`). So do all, if a stale `cluster.json` gets their voters new keys.
- The limit of three removals applies at level 3 too, so it breaks a script for release 1.2.0 that moves more. It protects no cluster of fewer than six voters.
