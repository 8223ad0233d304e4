# A voter that was heard, but heard nobody, was never excused

**Who found it.** A review of the excusals, and a reading of the documented limits, by models.

**How it showed.** A power cut would wait for such a voter. An excused site that came back in that state was readmitted, and one reboot then stopped seven voters.

**Cause.** The leader took any packet from a voter for its presence.

**Fix.** For excusals, a voter is also silent while none of its reports says that it hears the leader. The rules of trust are safe whoever is excused, so only the policy changes.

**Test.** The stories `deaf-voter-is-excused` and `deaf-site-stays-excused`.

**Cost.** A voter that returns is readmitted up to two reports later, or 100 ms.
