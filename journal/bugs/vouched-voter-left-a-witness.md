# A witness that a vouched voter left on another machine could undo the override's answers

**How it showed.** A voter moves to a second machine, and is vouched for there with three others, who answer a payment. It then returns to its first machine, whose disk and witness agree.
It counts as proven among the three voters that missed the override, and those four go on with the old history. The model in Spin finds the same (`NO_18`).

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Rule 11 retires an old witness by a roll that doubts it, which every later quorum meets. An override is made without a true quorum, so the three never see its roll.
Rule 18 left that to the operator, on the ground that no replica can know of such a witness. That was wrong: the disk that moved can.

**Fix.** Before a boot counts as proven, its disk notes the machine. On another machine, and until a roll has proven it there, it refuses to be vouched for without force, and names the machine whose witness must go.
Earlier machines need no note, since the roll that proved the disk on the next one retired their witnesses. The model now allows a vouch for any true disk that has not moved since it was proven, and finds no violation, with up to three boots (20 million states), three entries, or two campaigns.

The cure has to be on this side. Nothing reaches the first machine or the three after the move, so they hold just what they would if that voter had merely restarted while three others were lost, and then they must serve.
That rules out binding a witness to an era, to the disk's last boot, or to the start that directly follows it: the old disk passes each of those tests.
A witness that expired, and a `vouch` that waited for that, would need no operator. We rejected it on paper: it trusts clocks, and a voter that was stopped for longer would no longer count.
So `--force` with the witness still in place loses answers, as a false word does. The same argument holds for four old disks, two live copies of a voter, and a machine that is restored with its memory.

**Test.** `vouched-voter-left-a-witness.txt` required both halves to serve, and the second then to refuse, which no rule can give. It now requires the refusal of the vouch, and one history. The planted bug is `vouch-for-a-moved-disk`.
`moved-voter-has-caught-up.txt` plays the vouch that is allowed, and `vouch-for-a-moved-disk.txtar` the real file and command. `old-witness-in-a-new-history.txt` now vouches by force.

**Cost.** One small file is synced when a disk is first proven on a machine. Release 1.1.0 ignores that file and the status's `left_witness`, so neither waits for format level 3.
Where there is no `/etc/machine-id`, as in most containers, `vouch` needs `--force` after every reboot. Two machines with the same id and host name are taken for one.

**Attack.** An independent tester moved a disk on real processes, and [lost an answer](moved-disk-from-1.1.0-needs-no-force.md) where it had last run 1.1.0.
