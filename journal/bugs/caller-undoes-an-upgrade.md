# An ordinary caller could roll back sound rules, by the bulk of its arguments

**How it showed.** After an upgrade, 101 calls with 30,000 empty services each failed as `out_of_memory`, and the probation brought the old prices back.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** The host filled the arena while it placed the arguments, and reported that as the rules' failure.

**Fix.** From level 3, such a call is refused as `bad_arguments`, and refusals do not count. Refusing only what cannot be placed would not do: a few services fewer fit, and leave no room for the first record.
So any call that runs out of memory or fuel is refused if its arguments took over a quarter of the arena or the fuel. A record takes at most the other three quarters.
Below level 3, the client port refuses arguments of over 256 KiB in memory while a probation runs. A hostile observer can get round that, and so can a call that is admitted just before the activation.

A caller can still fail a probation with rules that panic, or meet a limit, on some small input. We did not count only the failures that the previous rules would not have had, nor only those of several callers.
A probation promises a rollback whenever over 1% of the calls fail, and its tests hold it to that with one caller and a method that panics in every version. That is what `--no-probation` is for.
Counting by caller would also spare a version that fails only for the gateway, which is one caller. No rule can pass that test and keep what [a probation promises](../../docs/after-an-upgrade.md#probation): its calls are 101 failures among a version's first 10,000, after which the previous rules must return.
Running each failed call under the previous rules too, and counting it only if it succeeds there, would be a different promise. It would also leave a new method that panics to any one caller. This part is a stated limit. `TestOneCallerFailsAProbationOnlyUntilItIsRevoked` shows that nothing is lost, and the way out.
In a sequence such a call is [skipped](bulky-failures-outlast-a-probation.md).
A version whose arena is too small for honest calls now refuses them, and is not rolled back for it. The SDK's arena is the same in every version.

**Test.** The script `caller-undoes-upgrade` failed before the fix. `TestBulkyArgumentsAreNoFailureOfTheRules` holds both levels and the arguments that only just fit. The script `caller-undoes-upgrade-at-level-2` holds the client port.

**Cost.** A result changes at level 3. Below it, each call during a probation is decoded once more at the client port, which was not measured, and bulky arguments are refused then even if they would have run.

**Attack.** An independent reviewer sent Lanterna 118,482 calls with long lists, long strings and extreme numbers at level 3, and those of them that the client port would let in at level 2. None failed.
The fix had a new bug: a refusal does not advance a sequence, so one bulky line would have stopped `call --batch` for ever. In a sequence such a call was then made to fail, as it did before, and still not to count against a probation. `TestBulkyArgumentsHoldUpNoSequence` failed before that.
A second reviewer read that change, and found no fault in it. By reading, below level 3 the client port still refuses such a line, so there it holds up its sequence until the probation ends.
