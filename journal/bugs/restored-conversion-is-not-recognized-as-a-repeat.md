# After a restore, a conversion's events came again with another time

**Found by** an independent test of the outlets, by a model.

**How it showed.** A scheduled rewrite gave each account 100 points, was lost, and ran again. A reader that dropped copies by key, step and time booked 200.

**Cause.** The manual took those three for a step's name. A conversion's time is that of the command at which its migration begins.

**Fix.** The same as for [a step that runs differently](step-that-runs-again-differently-is-dropped-as-a-copy.md): a reader reverses all that was lost, and applies all that comes. From level 5 a scheduled migration also has its set time, but that alone would mend only this case of a rule that is wrong.

**Test.** `lost-step-runs-differently.txtar`.

**Cost.** None.
