# `bootstrap` began an empty ledger beside a cluster that had grown

**Who found it.** An independent test (a model) of the operator's tools.

**How it showed.** A cluster grew from one voter to three, and the first lost its volume. `bootstrap`, from a copy of the folder that predated the first start, gave it the first state. Two ledgers then served the same credentials.

**Cause.** The command saw only the voters in the copy's `cluster.json`. An empty voter reported an unused volume, even while it was connected to later voters.

**Fix.** A voter that knows of any change of voters, from [its note](../evidence-of-later-voters.md) or from a peer, offers no volume and takes no first state. Before its first record, `bootstrap` gives later voters four seconds to call, and then follows the list that it hears of.

**Test.** `bootstrap-beside-later-voters.txtar`, with a note and without.

**Cost.** A first start takes four seconds longer.
