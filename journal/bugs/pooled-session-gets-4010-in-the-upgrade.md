# A pooled account's session gets 4010 in the upgrade

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) moved a session of 20 services from the gateway of release 1.1.0 to the new one. Eight got 4010.

**Cause.** The old grants stay until they expire, and only accounts that are not pooled had room for both.

**Fix.** A pooled account's session may then hold 64 reservations too. To bound its fuel, one request makes at most 32.

**Cost.** The old grants still count towards the account's 256, which fuel does not allow us to raise.

**Test.** `TestAPooledSessionHasRoomForBothGatewaysGrants` failed without the fix.

**Attack.** Another independent tester showed on real processes that [144 of a pooled account's 200 calls got 4010 in the upgrade](pooled-account-cuts-calls-in-the-upgrade.md), and that the finder's case on an account that is not pooled still failed.
