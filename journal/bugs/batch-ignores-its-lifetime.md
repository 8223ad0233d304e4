# A file of calls ignored a lifetime that it could not have

**Found by** a model's review of the command.

**How it showed.** `call --batch --lifetime 2000h` succeeded, and the file was forgotten after thirty days.

**Cause.** A sequence's life is fixed, and the flag was never read.

**Fix.** A lifetime is a minimum, so one of up to thirty days is met, as the flag's help now says. A longer one is refused.

**Test.** `TestAFileCannotBeGivenALongerLifeThanItGets`.

**Cost.** None.
