# A report that 65 requests had overtaken got 2001, and was not charged

**How it showed.** A report of 600 s arrived after 65 later requests of its session. It was answered as charged, and was not. An independent tester of the Diameter gateway and Lanterna's rules found it.

**Cause.** A session remembers which of the 64 numbers below its highest have run. The rules called every lower one `repeated`, which the gateway answers with 2001.

**Fix.** Below those 64, a dated request that cannot be a copy is charged. Any other gets `too_late`, which says that this copy charged nothing. A wider window would only have moved the limit.

**Test.** `TestAReportThatIsOvertakenByAnyNumberIsChargedOrRefused`, which failed without the fix.

**Cost.** A true copy that is so far behind, and past its receipt, gets 5012 where it got 2001.

**Attack.** Another independent tester reran the finder's script on real processes, and it passed. By reading, only the receipt keeps such a report from a second charge, so gateways under different callers' names would charge a prompt copy twice.
