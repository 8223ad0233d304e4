# Where the time goes, at full size

## The question

One machine cannot hold seven voters of 30 million accounts, and its replicas share their cores, disk and loopback. So it cannot say these things:

1. With takeovers, the paced sweep and rarer snapshots, how far over the floor is a rewrite at full size? Release 1.4.0 was 40 ms over, and we want 15.
2. Where do a call's wait and a voter's time go there, beside the least that the hardware allows?
3. What stops seven voters of 8 cores short of 300,000 commands a second in a rewrite?

The smallest cluster that answers them has eleven machines of 8 cores: seven voters, a load machine at each site, and the checker.
