# With a site excused, a minority of empty disks stopped the cluster for good

**Who found it.** An independent test that checked histories under faults, by a model.

**How it showed.** Three voters of seven were excused, and three of the rest came back on empty disks. Nobody was elected, and `vouch` was refused.

**Cause.** A blank disk waited for a second that was not blank, since no quorum was thought to do without one. Excused voters count as such disks, but second nobody.

**Fix.** Among five voters or more, a blank voter also follows a member if that and the blank voters in reach are a majority, and no other disk has shown up in its first two seconds. A signed record of the excusal would prove nothing more, since a removed voter could keep an old one.

**Test.** The story `empty-disks-beside-an-excused-site`.

**Cost.** A removed voter's stolen key could now lead two blank voters of five, or three of seven, if their cluster files all predate the removal and they reach no other voter. The guarantees already leave out a replica that has not heard of a removal.
