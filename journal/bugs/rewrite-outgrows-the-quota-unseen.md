# A rewrite could grow the records to many times their quota, and its rehearsal passed

**How it showed.** A new layout took the records from 54% of their quota to 578%, with no warning. At full size, every replica would run out of memory.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The rehearsal never compared its sizes with the quota, and neither did the sweep or a conversion on touch.

**Fix.** The rehearsal scales up its sample's growth, a running migration's included. It blocks with `over_quota` if the records would fill the quota, and warns from 85%. That holds at every level.

A rehearsal can be skipped, or be long before a scheduled upgrade. So from level 3, conversions may overdraw the quota only by an eighth, which is within the memory that `rulebook quotas` asks for.
A sweep step that grows the records beyond that pauses the migration. A call whose conversions would gets `state_full`, and they are dropped. Conversions that add nothing always go on.

**Test.** `growth_test.go` is the reproduction, unchanged. `TestAMigrationWaitsForRoom` covers the machine, at levels 2 and 3. The reproduction was seen to fail without the fix.

**Cost.** A change of results at level 3. Beyond the overdraft, writes to unconverted records are refused until an operator raises the quota ([reads were too](full-quota-refuses-reads.md)), and the sweep must be resumed by hand.

**Attack.** An independent reviewer ran the machine's part in histories whose quota rises and falls during a migration, across a raise, with rewinds, snapshots and up to six workers. They found no fork, and no difference from release 1.1.0 at levels 1 and 2.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

**Attack.** An independent tester showed on real processes that the fix [refused reads](full-quota-refuses-reads.md). That entry has the attack on the present form.
