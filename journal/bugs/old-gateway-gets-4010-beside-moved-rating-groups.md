# The earlier gateway gets 4010 beside rating groups that have moved

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) moved a session of 16 services, each with a Rating-Group and a Service-Identifier, from the gateway of release 1.1.0 to the new one.
On real processes, a plain call of that account through the earlier gateway then got 4010. The rules of commit d98291b had it too.

**Cause.** The 16 old grants stay until they expire, and with the 16 new ones they fill the account's 32 places. `room` in `tariff/credit.go` gives the earlier gateway more only [after a joined request](pooled-account-cuts-calls-in-the-upgrade.md), and a session with no group 0 is never joined.

**Fix.** The earlier gateway also gets the extra room while the account holds a grant with a part. Only a later gateway asks for those, and a service of a rating group holds two reservations only if its new one has a part.

**Test.** `TestTheEarlierGatewayHasRoomBesideRatingGroupsThatHaveMoved` failed without the fix.

**Cost.** A little fuel in the earlier gateway's requests.

**Attack.** An independent tester saw the finder's call get 2001 on real processes, but showed a cost for an account that asks for over 32 reservations. The extra room ends with the last grant that has a part.
An account then held 47 through the earlier gateway, and 15 of a running session's 16 services got 4010 when they renewed. Without the fix, the newest session was refused instead, and those services went on.

## When the extra room ends

**Fix.** A request may make as many reservations as it has released, up to 32, while the account holds fewer than 256. So running services go on, and new ones are refused until the account is back within its limit.

**Test.** `TestRunningServicesOutlastTheExtraRoom` failed without the fix, and its case passed on a real replica.

**Cost.** An account may stay over its limit after the upgrade, for as long as those services run. What it holds does not grow meanwhile.

**Attack.** An independent tester saw all 47 services of three sessions renew on real processes, where the earlier rules refused 15, and a new session was still refused.
One case failed. A single session that was granted 47 services, and renewed them in one request after the extra room had ended, got 4010 for 15. A session of 32 went on.
A request that overtakes another releases nothing, so on that account its 16 services also got 4010, as RULES.md has it for any account at its limit.

**Second fix.** On an account that is not pooled, a request may replace all that it removed. `TestASessionOfOver32ServicesOutlastsTheExtraRoom` failed without that.
Such an account could already get 64 grants at once in the upgrade. One request of 204 entries with 64 grants took 677,000 fuel there, and no search was run.

**Open** on a pooled account, where a request gets at most 32 grants, to save fuel: `TestAPooledSessionRenewsOver32ServicesAtOnce` is expected to fail.
Lifting that bound was built, and passed that test. But it lets the longest request make twice as many grants, and a search of only 70 s reached 940,000 fuel of 1,000,000. That shows no trap, but too little room to trust, so it was not kept.

**Attack on the second fix.** Another independent tester reran the case on real processes, and all 47 services were renewed after 102 s, 204 s and 306 s.
Nearly four minutes of search for the costliest request of an account that is not pooled, after the extra room had ended, reached 803,193 fuel with 63 grants. None trapped.

**Since release 1.3.0** the gateway of release 1.1.0 is granted nothing, and its modules are not supported. What was open went with that, as did its tests. See [One quota for each name](../one-quota-for-each-name.md).
