# A mistyped `--home-mcc` billed home as the world

**Found by** an independent test of the gateway, by a model.

**How it showed.** With `310150` or `'311, 310'` the gateway started, and use at home cost 25 times its price.

**Cause.** The codes were never checked, and could match no network.

**Fix.** Space around a code is dropped, and anything but three digits is refused at the start. Gateways also [compare their terms](../gateways-compare-terms.md).

**Test.** `refusals.txtar` and `two-tables.txtar`.

**Cost.** None.
