# Gateways compare their terms through receipts

`--home-mcc` and `--rating-group` decide prices, and nothing checked that a cluster's gateways agreed on them. An independent test by a model showed granted usage going uncharged between two that differed.

| Option | Why not |
|---|---|
| A table or a sheet in the rules | v1 to v4 have no parts, and stored versions cannot gain any. A new method would also need new credentials for every gateway |
| A record under a reserved name | Every count of accounts, and every export, would have to know of it |
| An operator records the terms first | Gateways that follow the manual would stop starting |

A receipt already refuses other arguments under its id, in every version. So each gateway reads a made-up account, named by a hash of its terms, under one id for this minute and one for the next. It repeats that every 30 s, so no minute goes unclaimed.
The first form used `credit_control`, whose declines would have filled the feed. A read shows nowhere.

A gateway that differs refuses to start, unless it has `--new-terms`. One that is running only logs and sets a metric, since stopping would turn a roll into an outage.

It costs four reads a minute for each gateway. Receipts are private to a name, so gateways under two names are not compared.

## A record after all

That last limit was a bug: a second site with its own name could bill home as the world, in silence. Records are the only state that two callers share in every version, so the hash now lies in one, under a key that is too long for an account.
It is written once, and not each minute, so the feed stays quiet. It also outlasts a stop of all gateways, so a mistyped flag on the only one is caught.

Counts of records are one higher, and `total.sql` passes over it. The `goodwill` of release 1.3.0, with no postcode, would give it money that nobody can spend.
The receipts remain for the stored rules of earlier releases.
