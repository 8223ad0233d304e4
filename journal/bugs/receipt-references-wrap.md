# From 32 GiB of receipts, the index led to the wrong places

**How it showed.** It was found by reading the code. No replica was driven that far.

**Who found it.** An independent review of release 1.1.0, by reading.

**Cause.** A slot holds an address in 32 bits, in units of 8 bytes, and a pool hands out 64 GiB. The quotas allow 24 GiB, but padding, the index and expired receipts share the pool.

**Fix.** The unit now follows from the pool's size, and is 16 bytes, as the table's already was. Padding is in no hash, quota or snapshot.

**Test.** `TestASlotReachesAllOfAPool` takes addresses up to the pool's end to a slot and back. With a unit of 8 it fails from 32 GiB on.

**Cost.** A receipt takes four bytes more of memory, on average.

**Attack.** An independent reviewer read the unit against the size of a page and of a pool, and found no fault. No pool was driven to 32 GiB.
