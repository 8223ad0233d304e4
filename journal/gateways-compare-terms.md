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
