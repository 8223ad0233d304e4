# After a restore, a repeat of `call --batch` left answers out

**How it showed.** An independent tester suspected it from reading. A file ran again after a restore, and that run's answers were not kept. A repeat got them back, and added none to `--answers`.

**Cause.** It added only those with a higher index than the file's last line, and a restore or an override takes indexes back.

**Fix.** An answer is also new if its time is later, and so are all that follow it. The history's name would not do: an answer from before an override is recalled under the new name, and would be written twice.

**Cost.** None. Indexes alone still decide if the new history's clocks are behind the last line's time, or if the file ends in 4 KiB of skipped calls, which have no time.

**Test.** The script `batch-restored`, which failed without the fix.

**Attack.** Another independent tester read the change and found nothing. A file of 60,000 calls across an override was exact on real processes. That tester ran no restore.

**No clock decides any more.** A repeat now notes the index and time that the file has for each line of calls, and adds any answer that is not that very one. Nothing is compared for order, so slow clocks and skipped calls hide nothing.
The line alone would not do, since after a restore the same line has run twice, with two answers. It costs 16 bytes for each line, and a reading of the whole file. The end of `batch-restored` failed without it.
