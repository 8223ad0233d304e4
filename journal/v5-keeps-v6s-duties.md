# v5 keeps v6's duties

Independent tests by a model found three harms in a rollback from v6 to v5: active subscribers lost their credit, sessions by IMSI went uncharged, and renewals paid a later price.

| Option | Result |
|---|---|
| Mend each in v6 and v7 | That works for the credit alone. A timer cannot learn when its version came, so v7 cannot price by the due time |
| Have the gateway hold back reports by IMSI | Calls end at the rollback, and the usage depends on the peer's keeping it |
| Let v5 run v6's timers and read its SIMs | All three go, and nothing waits for v6's return |

v5 now has the same parts as v6 but for the jobs, and none of the methods that fill them. Where v6 never ran, it differs only by one read of a timer in each payment.

It costs v5 the format levels below 4, so tests that took it from level 1 now raise the level first. The stored v5 of release 1.3.0 cannot change, so the first two options are kept for it, and [v6 does not follow it](bugs/rollback-to-the-v5-of-1.3.0.md).
