# After one refused upgrade, the lead never moved again

**How it showed.** Rules that needed a newer host were uploaded, and refused. From then on a cut link left a site unserved, and removing the leader waited for ever.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A voter that cannot run any staged module counted as unfit to lead, even if the module could never be activated. When all were unfit, the leader had no successor.

**Fix.** A module that too many voters have declined no longer counts. That alone would leave a minority marked for as long as a module stays staged. So such a voter may now take the lead if no other is fit, or if it reaches more voters, and it does not hand over to one that reaches fewer.
That minority still advises its clients to go elsewhere while the module is staged, and serves those that stay.

**Test.** `refused-module-cut-link.txt`, `refused-module-remove-leader.txtar`, and `outdated-site-takes-the-lead.txt` for the minority. All fail without the fix.

**Cost.** If the module is activated while such a voter leads, it halts and then hands over, which is one more pause.

**Attack.** An independent reviewer found a new bug. A voter reports only one condition, and being outdated came before being unfit. So an outdated leader that remembered no more observers now kept the lead, and ordered nothing for new ones. Being outdated now comes last. `outdated-leader-in-a-crowd.txt` fails without that.
