# A stranger with many addresses cut off its neighbours' handshakes

**Found by** an independent test (a model), before the release. The 5G gateway's new bound on handshakes brought it there.

**How it showed.** Under a flood from 1,000 addresses, 0 to 2 of an SMF's 20 connections were answered, at a round trip of 50 ms.

**Cause.** Room was shared out by address. Once every address had one handshake, each arrival closed any of them. By reading, a replica's port had the same flaw with more room, and the Diameter gateway had a copy of it.

**Fix.** All three use one crowd in package `conns`. It halves the waiting connections, first by whether their address has been admitted before and then by each bit of the address, and follows the larger half.
Counting IPv6 by /64 was rejected, since a host may have a /48. More room was rejected, since a flood fills any.

**Test.** `TestAFloodFromManyAddressesLeavesOtherNetworksAndFamiliarHostsAlone`, `TestAHostWithManyAddressesCannotEndAPeersHandshake`.

**Cost.** Peers of one network that all connect during a flood from another share half of the room. A peer's first connection is still at risk if the stranger has addresses all around its own. Up to 4,096 admitted addresses are remembered, until a restart.

**A flaw in that fix.** An independent test (a model) showed that ten addresses, each sharing a longer prefix with a newcomer, steered every closing to it. Now no address loses its only connection while another of its kind has more (`TestAFloodFromTenAddressesLeavesANewcomerAlone`).
So beside a flood from hundreds of addresses, one that has never been admitted can count on only one handshake at a time, as it could before.
