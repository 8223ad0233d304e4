# A host with no certificate could keep every peer from connecting to the 5G gateway

**Found by** an independent test (a model).

**How it showed.** 9,000 silent connections used up its files. Unfinished handshakes also took it to 2.3 GiB.

**Cause.** It accepted without bound, and checked a peer's network only after the handshake.

**Fix.** The replicas' limit on connections is now package `conns`, and the gateway uses it twice: for 256 handshakes of at most 64 KiB, and for admitted connections. An address that no `--peer` could admit is closed at once.

**Test.** `TestStrangersHoldFewConnectionsAndLittleMemory`.

**Cost.** During a flood from its own address, a peer may have to connect again.
