# An erased subscriber stayed in a rehearsal's plan, and in a job's arguments

**Who found it.** An independent test (a model).

**Cause.** A plan was only ever replaced, and the voters passed it to each other across restarts. The page on erasure listed neither that nor a job's arguments, nor two files that hold commands.

**Fix.** A plan goes after a day of logged time. The page lists all four places.

**What is left.** A job's arguments are replicated state, by which a repeat of the job is known, and they stay for ever. The page says to name no subscriber there.

**Test.** `TestAPlanGoesAfterADayEvenIfAPeerOffersItAgain`.
