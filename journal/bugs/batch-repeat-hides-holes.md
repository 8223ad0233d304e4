# A repeat of `call --batch` reported no lost answers, though `--answers` had holes

**How it showed.** An independent tester saw `unheard` 0 for such a file. If the run that gave those answers up was killed before its report, nothing ever told of them.

**Cause.** A repeat counted only what was missing after the file's last line.

**Fix.** It also counts the file's lines, and reports at least as many lost answers as there are calls beyond that.

**Test.** `batch-holes.txtar`, on real processes, fails without the fix. Its holes are made by hand.

**Cost.** A repeat reads the whole file of answers once. Lines that do not belong there, such as another batch's, or answers from before a restore, hide as many holes. The holes are not filled.

**Attack.** Another independent tester repeated a batch of 400,000 calls whose first run had met frozen and killed voters, on real processes. It reported no lost answers, and exactly 3 once three lines were taken out.
